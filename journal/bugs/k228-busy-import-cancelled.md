# K228: an import was cancelled as idle while its requests ran

An independent test of the clients raised both timeouts to 10 minutes, and stopped the store for 150 s. The import was cancelled.

**Cause.** The idle time counted from the start of the latest request.

**Fix.** An import is not idle while a request runs, and the idle time counts from the end of the last one.

**Tests.** `import_is_idle_only_between_its_requests`, `lifecycle/import_cancelled_while_request_runs.py`.
