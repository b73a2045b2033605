# Functions for the scripts that measure goodput per core. CPU time comes from /proc, so they need Linux.
base_port=${BASE_PORT:-7001}
warmup_seconds=6 end_seconds=14
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

# wait_until PID COMMAND... fails if the process exits before the command succeeds.
wait_until() {
  until "${@:2}"; do
    kill -0 "$1" || { tail "$directory"/*.log >&2; exit 1; }
    sleep 0.02
  done
}

# list_server_pids PID prints the descendants of PID. No cache runs beside Valkey.
list_server_pids() {
  for child in $(pgrep -P "$1"); do
    echo "$child"
    list_server_pids "$child"
  done
}

sum_cpu_ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{ticks += $14 + $15} END {print ticks}'; }

# list_node_ticks prints the name and the CPU ticks of each node of the cluster.
list_node_ticks() {
  grep -sPo '"(name|pid)": *"?\K[^",]+' "$directory/cluster/cluster.json" | while read -r name && read -r pid; do
    echo "$name $(sum_cpu_ticks "$pid")"
  done || true
}

# sample_roles PID... appends the name and the CPU nanoseconds of each node to roles.
sample_roles() {
  for pid; do
    echo "$(grep -zA1 -x -- --name "/proc/$pid/cmdline" | tail -z -n1 | tr -d '\0') $EPOCHREALTIME" \
      "$(cat "/proc/$pid"/task/*/schedstat | awk '{sum += $1} END {printf "%.0f", sum}')"
  done >>"$directory/roles"
}

# report_roles prints the cores of each role and region between two calls of sample_roles.
report_roles() {
  awk 'NF < 3 { next }
    $1 in at { cores = ($3 - used[$1]) / ($2 - at[$1]) / 1e9; sub(/-[0-9]+$/, "", $1); sums[$1] += cores; sums["all"] += cores; next }
    { at[$1] = $2; used[$1] = $3 }
    END { for (group in sums) printf "%s=%.3f\n", group, sums[group] }' "$directory/roles" | sort | xargs echo cores:
}

# start_cluster EXECUTABLE READ_RATE MAX_MEMORY [FLAG...] sets supervisor_pid.
start_cluster() {
  printf 'escalation: {max_rate: %d}\ncache: {max_memory: %s}\n' $(($2 / 4)) "$3" >"$directory/config.yaml"
  "$1" cluster up --dir "$directory/cluster" --config "$directory/config.yaml" --base-port "$base_port" \
    --round-trips 30ms,60ms,80ms "${@:4}" >"$directory/cluster.log" 2>&1 &
  supervisor_pid=$!
  wait_until $supervisor_pid test -f "$directory/cluster/cluster.json"
}

# start_load EXECUTABLE READ_RATE WRITE_RATE FLAG... sets generator_pid.
start_load() {
  "$1" load --duration $((end_seconds + 1))s --write-rate "$3" --read-rate $(($2 / 3)) --step "2s:read-rate=$2" \
    "${@:4}" >"$directory/load.log" 2>&1 &
  generator_pid=$!
}

# report_goodput measures from warmup_seconds to end_seconds of the load, which must write timeline.csv.
report_goodput() {
  for second in $warmup_seconds $end_seconds; do
    wait_until $generator_pid grep -qsE "^ *${second}s " "$directory/load.log"
    [[ -v server_pids ]] || mapfile -t server_pids < <(list_server_pids $supervisor_pid)
    echo "$EPOCHREALTIME $(sum_cpu_ticks "${server_pids[@]}") $(sum_cpu_ticks $generator_pid)" >>"$directory/samples"
    sample_roles "${server_pids[@]}"
    list_node_ticks >>"$directory/node_samples"
  done
  wait $generator_pid || true
  report_roles

  awk -v ticks_per_core=$(((end_seconds - warmup_seconds) * $(getconf CLK_TCK))) '
    $1 in ticks { line = line sprintf(" %s=%d", $1, 1000 * ($2 - ticks[$1]) / ticks_per_core) }
    { ticks[$1] = $2 }
    END { if (line) print "millicores:" line }' "$directory/node_samples"
  awk -F '[ ,]' -v start=$warmup_seconds -v end=$end_seconds -v tick_rate="$(getconf CLK_TCK)" '
    NR <= 2 { elapsed = $1 - elapsed; server_ticks = $2 - server_ticks; generator_ticks = $3 - generator_ticks; next }
    $3 == "read:all" && $1 > start + 0.5 && $1 < end + 0.5 {
      seconds += $2; fresh += $4; requests += $4 + $5 + $7; keys += $9; latencies = latencies sprintf(" %.1f", $11)
      medians = medians sprintf(" %.1f", $10)
    }
    END {
      cores = server_ticks / tick_rate / elapsed
      generator_cores = generator_ticks / tick_rate / elapsed
      printf "fresh %.2f%%, cores: servers %.1f, generator %.1f\n", 100 * fresh / requests, cores, generator_cores
      printf "per server core: %d fresh requests/s, %d keys/s\n", fresh / seconds / cores, keys / seconds / cores
      printf "per core, with the generator: %d fresh requests/s\n", fresh / seconds / (cores + generator_cores)
      printf "p50 of each second, ms:%s\n", medians
      printf "p99 of each second, ms:%s\n", latencies
    }' "$directory/samples" "$directory/timeline.csv"
}
