# The example control plane failed behind a load balancer

Found by an independent test of [the fix of foreign deadlines](k04-foreign-deadline.md).

Behind a round-robin balancer, the example read the clock of one host and sent its request to another, which refused the
deadline. The CLI had learned to repeat such a request with one more deadline, but the example had not. It also raised an
exception on a proxy's error page, without waiting for its deadline.

It now follows [the documented procedure](../../docs/cli.md#timeouts) in both cases. It uses `http.client`, since
`urllib.request` cannot repeat a header. A caller that copied the example of 0.3.0 needs the same change.

Test: `example_starts_an_agent_behind_a_round_robin_load_balancer`.
