#!/usr/bin/env bash
# Runs one benchmark on a fresh local cluster, and reports what each order cost.
set -euo pipefail
# Otherwise jorvik is not dumpable, and only root can read its /proc/PID/io.
export GOTRACEBACK=crash
ulimit -c 0

print_usage() {
  cat <<USAGE
usage: $0 --binary FILE [options] -- BENCH_ARGUMENTS...
  --binary FILE         the jorvik binary of the cluster
  --bench-binary FILE   the jorvik binary of the load generator (default: the same)
  --bench-cpus LIST     the load generator's CPUs, as for taskset; run this script under taskset to limit the cluster's
  --nodes COUNT         storage nodes (default $node_count)
  --gateways COUNT      gateways (default $gateway_count)
  --base-port PORT      first loopback port (default $base_port)
  --tls                 uses TLS on every connection, and a token on every call
  --cluster-flag FLAG   passed to "cluster up", such as --gateway-flag=--fault-abandon-rate=0.01; repeatable
  --output DIRECTORY    keeps report.json, cost.json, logs, metrics and profiles there
  --profile SECONDS     takes a CPU profile of every process from the third second on; needs --output
  --fault SIGNAL:TARGET:SECOND
                        sends KILL, STOP or TERM to hot-leader, oracle or gateway during the run
  --repeat ARGUMENTS    repeats "jorvik ARGUMENTS" during the run, on the load generator's CPUs; repeatable
  --audit               audits the cluster afterwards
The data is stored under \$TMPDIR, and deleted at the end. Needs Linux, jq and curl.
example: $0 --binary ./jorvik -- --workload zipf --rate 100000 --duration 60s --per-second
USAGE
}

binary="" bench_binary="" node_count=6 gateway_count=2 base_port=7400 cluster_flags=()
output_directory="" profile_seconds=0 fault="" run_audit=false use_tls=false bench_launcher=() repeated_commands=()
while (($#)); do
  case $1 in
    --binary) binary=$2; shift ;;
    --bench-binary) bench_binary=$2; shift ;;
    --bench-cpus) bench_launcher=(taskset -c "$2"); shift ;;
    --repeat) repeated_commands+=("$2"); shift ;;
    --nodes) node_count=$2; shift ;;
    --gateways) gateway_count=$2; shift ;;
    --base-port) base_port=$2; shift ;;
    --cluster-flag) cluster_flags+=("$2"); shift ;;
    --output) output_directory=$2; shift ;;
    --profile) profile_seconds=$2; shift ;;
    --fault) fault=$2; shift ;;
    --tls) use_tls=true ;;
    --audit) run_audit=true ;;
    --) shift; break ;;
    *) print_usage >&2; exit 2 ;;
  esac
  shift
done
if [[ -z $binary ]] || { ((profile_seconds)) && [[ -z $output_directory ]]; } ||
  [[ -n $fault && ! $fault =~ ^(KILL|STOP|TERM):(hot-leader|oracle|gateway):[0-9.]+$ ]]; then
  print_usage >&2
  exit 2
fi
bench_binary=${bench_binary:-$binary}

work_directory=$(mktemp -d -t jorvik-bench.XXXXXX)
data_directory=$work_directory/cluster
manifest=$data_directory/cluster.json
output_directory=${output_directory:-$work_directory/output}
mkdir -p "$output_directory"
cluster_pid="" bench_pid="" background_pids=() scheme=http

# list_processes JQ_FORMAT prints one line for each process of the cluster.
list_processes() { jq -r ".processes[] | \"$1\"" "$manifest"; }

clean_up() {
  set +e
  [[ -n $bench_pid ]] && kill "$bench_pid"
  cp "$data_directory"/*.log "$output_directory"
  # The data is deleted, so a graceful shutdown would only cost time.
  [[ -f $manifest ]] && list_processes '\(.pid)' | xargs kill -KILL
  [[ -n $cluster_pid ]] && kill "$cluster_pid"
  wait
  rm -rf "$work_directory"
} 2>/dev/null
trap clean_up EXIT
trap 'exit 130' INT TERM

enable_tls() {
  "$binary" cert create --ca-dir "$work_directory/ca" --cert-dir "$work_directory/certs" >/dev/null
  JORVIK_TOKEN=$("$binary" token create --token-file "$work_directory/tokens" --name bench --role admin)
  export JORVIK_TOKEN JORVIK_CA_FILE=$work_directory/ca/ca.crt CURL_CA_BUNDLE=$work_directory/ca/ca.crt
  cluster_flags+=(--cert-dir "$work_directory/certs" "--gateway-flag=--token-file=$work_directory/tokens")
  scheme=https
}

start_cluster() {
  "$binary" cluster up --dir "$data_directory" --nodes "$node_count" --gateways "$gateway_count" \
    --base-port "$base_port" "${cluster_flags[@]}" >"$output_directory/cluster-up.log" 2>&1 &
  cluster_pid=$!
  until grep -qs '^ready' "$output_directory/cluster-up.log"; do
    kill -0 "$cluster_pid" 2>/dev/null || { cat "$output_directory/cluster-up.log" >&2; exit 1; }
    sleep 0.1
  done
  JORVIK_ADDRESS=$(jq -r '[.processes[] | select(.role == "gateway") | .address] | join(",")' "$manifest")
  http_addresses=$(jq -r '[.processes[] | select(.role == "gateway") | .http_address] | join(",")' "$manifest")
  export JORVIK_ADDRESS
}

# sample_processes prints the cumulative counters of each live process as a JSON object.
sample_processes() {
  local role pid
  { list_processes '\(.role) \(.pid)'; echo "bench $bench_pid"; } | while read -r role pid; do
    awk -v role="$role" -v pid="$pid" '
      FILENAME ~ /stat$/ { user = $14; kernel = $15 }
      $1 == "write_bytes:" { written = $2 }
      $1 == "VmRSS:" { resident = $2 }
      END { printf "{\"role\":\"%s\",\"pid\":%d,\"user\":%.0f,\"kernel\":%.0f,\"written\":%.0f,\"resident_kib\":%.0f}\n",
        role, pid, user, kernel, written, resident }' "/proc/$pid"/{stat,io,status} 2>/dev/null || true
  done
}

# take_sample NAME records the counters, the time and the size of the data.
take_sample() {
  local processes time stored_bytes
  processes=$(sample_processes) time=$EPOCHREALTIME
  # du fails if a file is deleted while it runs, and still prints the total.
  stored_bytes=$(du -sB1 "$data_directory" 2>/dev/null | cut -f1 || true)
  jq -s "{time: $time, stored: $stored_bytes, processes: .}" <<<"$processes" >"$work_directory/$1.json"
}

# fetch_from_processes PATH SUFFIX saves PATH of every process, concurrently.
fetch_from_processes() {
  list_processes "$scheme://\\(.http_address)$1 -o \\(.name)$2" | (cd "$output_directory" && xargs -P0 -L1 curl -sf -H "Authorization: Bearer ${JORVIK_TOKEN:-}" --max-time $((profile_seconds + 5))) || true
}

inject_fault() {
  local signal target second address
  IFS=: read -r signal target second <<<"$fault"
  sleep "$second"
  case $target in
    hot-leader) address=$("$binary" status --json --item bench-item-0 | jq -r '.shards[0].leader') ;;
    oracle) address=$("$binary" status --json | jq -r '.meta_leader') ;;
    gateway) address=${JORVIK_ADDRESS##*,} ;;
  esac
  kill -s "$signal" "$(jq --arg address "$address" '.processes[] | select(.address == $address) | .pid' "$manifest")"
  echo "sent SIG$signal to $target at $address" >&2
}

# repeat_command ARGUMENTS prints the time of each run that starts during the measurement.
repeat_command() {
  local arguments TIMEFORMAT="repeated $1: %1R s"
  read -ra arguments <<<"$1"
  until [[ -e $work_directory/after.json ]] || ! kill -0 "$bench_pid" 2>/dev/null; do
    time "${bench_launcher[@]}" "$binary" "${arguments[@]}" >/dev/null 2>>"$output_directory/repeat.log" || return
  done
}

# follow_progress copies the load generator's stderr, and samples at both ends of the measurement.
follow_progress() {
  local line arguments
  while IFS= read -r line; do
    echo "$line" >&2
    case $line in
      "measurement started"*)
        if [[ -n $fault ]]; then inject_fault & fi
        if ((profile_seconds)); then
          { sleep 2; fetch_from_processes "/debug/pprof/profile?seconds=$profile_seconds" .pprof; } &
          background_pids+=($!)
        fi
        for arguments in "${repeated_commands[@]}"; do
          repeat_command "$arguments" &
          background_pids+=($!)
        done
        take_sample before
        ;;
      "measurement finished"*)
        take_sample after
        fetch_from_processes /metrics .metrics
        ;;
    esac
  done
}

# report_cost divides the growth of each counter by the number of orders that received an outcome.
report_cost() {
  jq -n --argjson tick "$(getconf CLK_TCK)" --slurpfile before "$work_directory/before.json" \
    --slurpfile after "$work_directory/after.json" --slurpfile report "$output_directory/report.json" '
    def round1: . * 10 | round / 10;
    ([([$report[0] | ., .storms[]? | .summary | .orders.answered + .retried_orders.answered] | add), 1] | max) as $orders
    | ($after[0].time - $before[0].time) as $seconds
    | [$after[0].processes[] as $new | $before[0].processes[] | select(.pid == $new.pid)
       | $new + {user: ($new.user - .user), kernel: ($new.kernel - .kernel), written: ($new.written - .written),
                 resident_before_kib: .resident_kib}]
    | {orders: $orders,
       written_bytes_per_order: (map(.written) | add / $orders | round),
       stored_bytes_per_order: (($after[0].stored - $before[0].stored) / $orders | round),
       roles: ((group_by(.role) + [map(.role = "total")]) | map({
         role: .[0].role,
         cpu_us_per_order: (map(.user + .kernel) | add / $tick * 1e6 / $orders | round1),
         kernel_us_per_order: (map(.kernel) | add / $tick * 1e6 / $orders | round1),
         cores: (map(.user + .kernel) | add / $tick / $seconds | round1),
         busiest_process_cores: (map(.user + .kernel) | max / $tick / $seconds | round1),
         resident_mib_before: (map(.resident_before_kib) | add / 1024 | round),
         resident_mib_after: (map(.resident_kib) | add / 1024 | round)}))}' >"$output_directory/cost.json"
  jq -r '(.roles[] | "cost \(.role + "        " | .[:8])\(.cpu_us_per_order) us/order (\(.kernel_us_per_order) in the kernel), \(.cores) cores (busiest process \(.busiest_process_cores)), RSS \(.resident_mib_before) -> \(.resident_mib_after) MiB"),
    "cost disk    \(.written_bytes_per_order) bytes/order written, \(.stored_bytes_per_order) bytes/order of growth"' "$output_directory/cost.json"
}

# The flags that select output apply to "bench merge", which prints the JSON report as text.
report_flags=() bench_arguments=()
while (($#)); do
  case $1 in
    --window) report_flags+=("$1" "$2"); shift ;;
    --window=* | --per-second) report_flags+=("$1") ;;
    *) bench_arguments+=("$1") ;;
  esac
  shift
done

if $use_tls; then enable_tls; fi
start_cluster
mkfifo "$work_directory/progress"
"${bench_launcher[@]}" "$bench_binary" bench --json --prefix bench --http-address "$http_addresses" "${bench_arguments[@]}" \
  >"$output_directory/report.json" 2>"$work_directory/progress" &
bench_pid=$!
follow_progress <"$work_directory/progress"
exit_status=0
wait "$bench_pid" || exit_status=$?
bench_pid=""
for pid in "${background_pids[@]}"; do wait "$pid" || exit_status=$?; done
if [[ -s $output_directory/report.json ]]; then
  "$bench_binary" bench merge "$output_directory/report.json" "${report_flags[@]}" || exit_status=$?
  report_cost
fi
if $run_audit; then time "$bench_binary" audit || exit_status=$?; fi
exit "$exit_status"
