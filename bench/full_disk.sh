#!/usr/bin/env bash
# Fills the disk of some of three servers under load, prints each server's peak memory and the
# warnings of `status`, and then frees the disk. The disk is a tmpfs in a private mount namespace.
set -euo pipefail

if (($# < 1)); then
  echo "usage: $0 BINARY [MEMORY [ORDER_RATE [FULL_SECONDS [FULL_SERVER_COUNT [BASE_PORT]]]]]" >&2
  exit 2
fi
if [[ -z ${HAS_MOUNT_NAMESPACE:-} ]]; then
  HAS_MOUNT_NAMESPACE=1 exec unshare --map-root-user --mount "$0" "$@"
fi
binary=$1 memory=${2:-256MiB} order_rate=${3:-30000} full_seconds=${4:-60} full_server_count=${5:-1} base_port=${6:-7400}
work_directory=$(mktemp -d -t jorvik-full-disk.XXXXXX)
full_disk=$work_directory/disk process_ids=()
trap 'kill "${process_ids[@]}" 2>/dev/null || true; wait; umount "$full_disk"; rm -rf "$work_directory"' EXIT
mkdir "$full_disk"
mount -t tmpfs -o size=4g tmpfs "$full_disk"

get_address() { echo "127.0.0.1:$((base_port + $1))"; }
seeds=$(get_address 2),$(get_address 4),$(get_address 6)
JORVIK_ADDRESS=$(get_address 0)
export JORVIK_ADDRESS
unset JORVIK_CLUSTER_ID
for index in 1 2 3; do
  disk=$work_directory
  if ((index <= full_server_count)); then disk=$full_disk; fi
  "$binary" server --data-dir "$disk/data$index" --join "$seeds" --memory "$memory" \
    --listen "$(get_address $((2 * index)))" --http-listen "$(get_address $((2 * index + 1)))" 2>"$work_directory/server$index.log" &
  process_ids+=($!)
done
JORVIK_CLUSTER_ID=$("$binary" init --join "$seeds" --nodes 3 | sed -n 's/^JORVIK_CLUSTER_ID=//p')
export JORVIK_CLUSTER_ID
"$binary" gateway --join "$seeds" --listen "$JORVIK_ADDRESS" --http-listen "$(get_address 1)" 2>"$work_directory/gateway.log" &
process_ids+=($!)

print_state() {
  printf '%-8s peak MiB:' "$1"
  for process_id in "${process_ids[@]:0:3}"; do awk '/^VmHWM/ { printf " %5d", $2 / 1024 }' "/proc/$process_id/status"; done
  echo "; server 1: $(curl --silent "http://$(get_address 3)/readyz")"
  "$binary" status 2>&1 | grep -i warning || true
}

"$binary" bench --accounts 100000 --rate "$order_rate" --duration "$((full_seconds + 40))s" >"$work_directory/bench.log" 2>&1 &
bench_process_id=$!
process_ids+=("$bench_process_id")
sleep 30
print_state healthy
mount -o "remount,size=$(($(df --output=used "$full_disk" | tail -n 1) + 4096))k" "$full_disk"
cat /dev/zero >"$full_disk/filler" 2>/dev/null || true
for ((seconds = 10; seconds <= full_seconds; seconds += 10)); do
  sleep 10
  print_state "$seconds s"
done
mount -o remount,size=8g "$full_disk"
wait "$bench_process_id" || true
sleep 10
print_state freed
grep -E '^(committed|latency|misses|violation|check)' "$work_directory/bench.log" || tail -n 1 "$work_directory/bench.log"
