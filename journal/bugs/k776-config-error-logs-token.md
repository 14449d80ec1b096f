# K776: a syntax error in the configuration file logged the API token

**Found by** an independent test of the operator's tools, with `WAKEDISK_TOKEN=...` in `host.toml` instead of `host.env`.

**Cause.** The error of the TOML parser quotes the line. The token file's parser already avoided that.

**Fix.** The error has the line's number and the parser's message only. It costs nothing.

**Test.** `syntax_error_names_its_line_without_quoting_it`, seen to fail without the fix.
