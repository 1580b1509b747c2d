# A seed checks a shard's members while the controller moves it

**How it showed.** `liana-sim --controller --seeds 320..321`, at c122a842, broke `Convergence`: a leader still had a learner that its shard's target lacked.

**The cause was the scenario.** It cuts the power beside a forgotten leader, waits for 15 s, and checks the members. But its controller may balance after 5 s. And 13 s after
the power cut it began an ordinary balancing, by the loads that it had measured, which moved two shards. The check came 1.8 s later.

**A wrong guess.** Restarted leaders forget the sizes that the scenario invents, so we blamed those. With the sizes reported again, the same moves began at the same moment.

**The fix.** If a balancing is under way then, the clients' checks still come at once. The balancing must then come to rest, within the usual time, and the members are checked after that. No other run has changed.
