#!/usr/bin/env bash
# Times import, export, audit, backup and restore on fresh local clusters of 6 servers and 2 gateways.
set -euo pipefail

if (($# < 3)); then
  cat >&2 <<USAGE
usage: $0 BINARY ACCOUNT_COUNT ORDER_COUNT [BASE_PORT]
The data is stored under \$TMPDIR, and deleted at the end. Needs GNU time.
example: $0 ./jorvik 30000000 5000000
USAGE
  exit 2
fi
binary=$1 account_count=$2 order_count=$3 base_port=${4:-7400}
work_directory=$(mktemp -d -t jorvik-bulk.XXXXXX)
cluster_pid=""

stop_cluster() {
  if [[ -n $cluster_pid ]]; then kill "$cluster_pid" && wait "$cluster_pid"; fi
  rm -rf "$work_directory/cluster"
}
trap 'stop_cluster; rm -rf "$work_directory"' EXIT

start_cluster() {
  local log=$work_directory/cluster-up.log
  : >"$log"
  "$binary" cluster up --dir "$work_directory/cluster" --nodes 6 --gateways 2 --base-port "$base_port" >"$log" 2>&1 &
  cluster_pid=$!
  until grep -q '^ready' "$log"; do
    kill -0 "$cluster_pid" 2>/dev/null || { cat "$log" >&2; exit 1; }
    sleep 0.1
  done
  JORVIK_ADDRESS=$(sed -n 's/^ready.*gRPC at \([^ ]*\), .*/\1/p' "$log")
  export JORVIK_ADDRESS
}

# time_command LABEL ARGUMENTS... prints the time, the peak memory and the last output line of one command.
time_command() {
  local label=$1 output=$work_directory/output
  shift
  command time -o "$work_directory/time" -f '%e s, %M KiB' "$binary" "$@" >"$output" 2>&1 || { cat "$output" >&2; exit 1; }
  printf '%-20s %-24s %s\n' "$label" "$(<"$work_directory/time")" "$(tail -n 1 "$output")"
}

{ echo shopper_id,balance; seq -f 'shopper-%.0f,100000' "$account_count"; } >"$work_directory/accounts.csv"
start_cluster
time_command "import accounts" import accounts "$work_directory/accounts.csv"
time_command "export accounts" export accounts --output "$work_directory/export"
time_command "sale" bench --accounts 10000 --rate 100000 --duration "$((order_count / 100))ms"
time_command "export orders" export orders --output "$work_directory/export"
time_command "export orders, JSON" export orders --json --output "$work_directory/export"
rm "$work_directory/export" "$work_directory/accounts.csv"
time_command "audit" audit
time_command "backup" backup "$work_directory/backup"
stop_cluster
start_cluster
time_command "restore" restore "$work_directory/backup"
time_command "audit of the copy" audit
