# shellcheck shell=bash
# Runs commands as concurrent jobs, and keeps their outputs apart. .ci/run sources it.

# Each job gets its own process group. Without job control, the jobs would also inherit an ignored SIGINT.
set -m

job_directory=$(mktemp -d)
declare -A job_names=() # By process ID.

stop_jobs() {
  for pid in "${!job_names[@]}"; do kill -- "-$pid" 2>/dev/null || true; done
  rm -rf "$job_directory"
}
trap stop_jobs EXIT

# start_job NAME COMMAND... runs COMMAND, which may be a function, in the background.
start_job() {
  local name=$1
  shift
  (
    set +m
    TIMEFORMAT="$(printf '%-16s' "$name") from $SECONDS s: wall %0R s, CPU %0U + %0S s"
    # With errexit, a failure would end this shell before it has recorded the time.
    set +e
    { time { (set -e; "$@") 2>&1; }; } 2>>"$job_directory/times"
  ) </dev/null >"$job_directory/$name" 2>&1 &
  job_names[$!]=$name
}

# print_job_times lists the finished jobs, in the order in which they ended.
print_job_times() {
  echo "==> times"
  cat "$job_directory/times"
}

# wait_for_jobs prints the output of each started job. If any has failed, it prints those last, and exits.
wait_for_jobs() {
  local pid name failed_names=()
  for pid in $(printf '%s\n' "${!job_names[@]}" | sort -n); do
    name=${job_names[$pid]}
    if wait "$pid"; then
      echo "==> passed: $name"
      cat "$job_directory/$name"
    else
      failed_names+=("$name")
    fi
    unset "job_names[$pid]"
  done
  for name in "${failed_names[@]}"; do
    echo "==> FAILED: $name"
    cat "$job_directory/$name"
  done
  if ((${#failed_names[@]} > 0)); then
    print_job_times
    echo "==> failed after $SECONDS s: ${failed_names[*]}"
    exit 1
  fi
}

# lower_priority NICENESS COMMAND... runs COMMAND, and the rest of its job, at that niceness.
lower_priority() {
  local pid=$BASHPID
  renice --priority "$(($1 > $(nice) ? $1 : $(nice)))" --pid "$pid" >/dev/null
  shift
  "$@"
}
