# shellcheck shell=bash
# Runs shell functions concurrently, in the order of their prerequisites. The caller must have `set -e`.

log_directory=target/ci
job_names=()
declare -A job_pids
rm -rf "$log_directory"
mkdir -p "$log_directory"

# Each job has its own process group, so that an interrupted run stops the job's children too.
set -m
stop_jobs() {
  for pid in $(jobs -pr); do kill -- "-$pid" || true; done
}
trap stop_jobs EXIT

has_passed() {
  grep -qs '^passed' "$log_directory/$1.result"
}

call_function() {
  (set -e; "$1") 2>&1 {log_lock}>&-
}

# Writes the job's output to NAME.log, and its outcome and times to NAME.result.
run_job() {
  local name=$1 prerequisite
  for prerequisite in "${@:2}"; do
    flock --shared "$log_directory/$prerequisite.log" true
    if ! has_passed "$prerequisite"; then
      echo "SKIPPED  $name needs $prerequisite" >"$log_directory/$name.result"
      return
    fi
  done

  local start_seconds=$SECONDS outcome=passed wall_seconds user_seconds system_seconds TIMEFORMAT='%0R %0U %0S'
  # As the condition of `if` or `||`, the function would run without `set -e`.
  set +e
  { time call_function "$name"; } >>"$log_directory/$name.log" 2>"$log_directory/$name.times"
  local status=$?
  ((status == 0)) || outcome=FAILED
  read -r wall_seconds user_seconds system_seconds < <(tail -n 1 "$log_directory/$name.times")
  printf '%-8s %-24s start %4d s, duration %4d s, CPU %5d s\n' "$outcome" "$name" "$start_seconds" "$wall_seconds" \
    $((user_seconds + system_seconds)) >"$log_directory/$name.result"
}

# Usage: start_job FUNCTION [PREREQUISITE...]. The job holds a lock on its log until it has ended.
start_job() {
  exec {log_lock}>"$log_directory/$1.log"
  flock "$log_lock"
  run_job "$@" </dev/null &
  exec {log_lock}>&-
  job_names+=("$1")
  job_pids[$1]=$!
}

# Prints each job's output in the order of the `start_job` calls, then all results. Fails unless every job has passed.
wait_for_jobs() {
  local name status=0
  for name in "${job_names[@]}"; do
    printf '\n=== %s ===\n' "$name"
    tail --lines=+1 --follow --sleep-interval=0.2 --pid="${job_pids[$name]}" "$log_directory/$name.log" &
    wait $!
    has_passed "$name" || status=1
  done
  printf '\n=== results after %d s ===\n' "$SECONDS"
  for name in "${job_names[@]}"; do cat "$log_directory/$name.result"; done
  return "$status"
}
