#!/usr/bin/env bash
# Writes NAME.backup with the release's own binary, and NAME.json, that release's export of the same rows.
# From c7968569 on, it also writes the continuous backup NAME.continuous, whose first chain has the rows in its
# windows, and whose second has them in its base. NAME.times lists times of both, with the export of each.
# Usage: write.sh BINARY NAME [FIRST_RECIPIENT SECOND_RECIPIENT]. Never rewrite a released file.
set -euo pipefail
binary=$1 name=$2 first_recipient=${3:-} second_recipient=${4:-}
directory=$(mktemp -d)
"$binary" cluster up --dir "$directory/data" --nodes 1 >"$directory/log" 2>&1 &
cluster_pid=$!
trap 'kill $cluster_pid; wait; rm -r "$directory"' EXIT
until grep -q '^ready' "$directory/log"; do sleep 0.1; done

printf 'item_id,stock\nlamp,100\nrug,1\n' >"$directory/items.csv"
printf 'shopper_id,balance\nalice,50000\nbob,20000\n' >"$directory/accounts.csv"
printf 'coupon_code\nWELCOME-1\nWELCOME-2\nWELCOME-3\n' >"$directory/coupons.csv"
for table in items accounts coupons; do "$binary" import $table "$directory/$table.csv"; done

has_format_4() { [[ ! $name =~ ^(71cff9e|838b2c3|09c3f79)$ ]]; }
export_tables() {
  for table in orders items accounts coupons; do "$binary" export $table --json; done
  if has_format_4; then "$binary" export ledger --json; fi
}
start_continuous_backup() {
  "$binary" backup start "file://$PWD/$name.continuous" ${1:+--recipient "$1"}
  until "$binary" backup status --json | grep -q '"recoverable_until": *"'; do sleep 0.1; done
}
# record_time FILE exports the tables at a time that is a second away from every change.
record_time() {
  sleep 1
  echo "$(date -u +%FT%T.%3NZ) $1" >>"$name.times"
  export_tables >"$1"
  sleep 1
}
if has_format_4; then start_continuous_backup "$first_recipient"; fi

place_order() { "$binary" order place --order-id "$@"; }
place_order held --shopper-id alice --item lamp=2 --item rug --amount 100 --coupon-code WELCOME-1 --sale-id midnight --per-shopper-limit lamp=2
place_order captured --shopper-id bob --item lamp=3 --amount 200 --coupon-code WELCOME-2
place_order cancelled --shopper-id bob --item lamp --amount 400
if place_order sold-out --shopper-id bob --item rug --amount 800; then exit 1; fi
if "$binary" order resolve --order-id aborted; then exit 1; fi
if has_format_4; then record_time "$name-earlier.json"; fi
"$binary" order capture --order-id captured
"$binary" order cancel --order-id cancelled
"$binary" item adjust --request-id restock --item-id lamp --delta 7
"$binary" account adjust --request-id top-up --shopper-id alice --delta 9
if [[ $name != 71cff9e ]]; then
  place_order timed --shopper-id alice --item lamp --amount 1600 --hold-timeout 24h
  "$binary" order refund --request-id refund --order-id captured --amount 50 --item lamp=1
  "$binary" item set-availability --request-id pause --item-id rug --paused --opens-at 2030-11-11T00:00:00Z
fi
if has_format_4; then
  place_order released --shopper-id bob --item lamp=4 --amount 3200 --line-amount lamp=3200 --sale-id noon --hold-timeout 24h \
    --metadata channel=app --metadata note=語
  "$binary" order release --request-id release --order-id released --amount 800 --item lamp=1 --reason "out of stock"
  "$binary" order extend-hold --order-id released --expires-at "$(date -u -d '30 days' +%FT%TZ)"
  place_order free --shopper-id bob --item lamp --amount 0
  echo WELCOME-3 >"$directory/revoked.txt"
  "$binary" coupon revoke "$directory/revoked.txt"
  "$binary" item adjust --request-id recount --item-id rug --delta -1 --allow-shortfall --reason "damaged"
  "$binary" account block --request-id block --shopper-id bob --reason "scripted orders"
  record_time "$name.json"
  "$binary" backup stop
  start_continuous_backup "$second_recipient"
  "$binary" backup stop
fi

"$binary" backup "$name.backup"
export_tables >"$name.json"
