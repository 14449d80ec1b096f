# K346: a token file that only a reload refuses splits the hosts

Open. The author of the fix of [K321](k321-replaced-token-splits-hosts.md) found it as that fix's remainder.

**Cause.** In the three cases in which that fix suspects a truncation, and in a file of several tokens whose last one is new and unterminated, a running host still keeps all its
previous tokens and reports that. If the hosts' own token has changed too, a restarted host disagrees with it.

**Rejected.** A reload that always acts like a start would promote tenants' tokens again. One that loads only the complete lines would revoke the second token
of `NEW\nOLD\n` if that were truncated, while peers still send it. A forced wake that fails when the holder refuses the token would also fail
for a dead holder whose address a host of another cluster has taken.

**Test.** `upgrade/replaced_tokens_of_tenants_split_hosts.py`.
