# K608: the alert rules missed four faults

**Found by** an independent test of what the product reports. The rules had been tested only on series that were written for them.

| Fault | Cause | Fix |
|---|---|---|
| A second backup target lags | The rule took the minimum of all hosts | It applies to each host |
| A log server has lost synced data | Hosts delete the damaged streams within 2 s, which cleared the gauge before a scrape | The gauge keeps the count of the start |
| A process refuses as many guests as its predecessor | The counter looked unchanged | The rule also uses the new `uptime_seconds` |
| The master keys, or a log server's token file, are invalid | The gauge omitted the first, and the rule the second | Both include them |

**Cost.** A target that lags has one alert for each of its hosts.

**Tests.** `end_to_end/alerts.rs` causes each fault in real processes, and lets promtool evaluate the packaged rules on their scrapes, in simulated time. All four failed without their fixes.
