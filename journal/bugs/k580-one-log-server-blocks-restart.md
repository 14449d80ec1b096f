# K580: one log server kept a crashed daemon from starting

**Found by** a test that followed others' bug reports. With an outdated token or a repeated zone on one of three servers, every start failed, and no guest resumed.

**Cause.** The check of the zones was fatal at every start, although a running host tolerates the same state.

**Fix.** It is a warning while guests wait. A first start and an upgrade still refuse such settings.

**Cost.** None.

**Tests.** `restart_with_waiting_guests_accepts_too_few_zones`, which was seen to fail. `start_refuses_wrong_settings_but_not_servers_that_are_down` shows that the same settings fail any other start.
