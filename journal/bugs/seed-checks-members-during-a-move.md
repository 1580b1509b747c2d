# A seed checks a shard's members while the controller moves it

**How it showed.** `liana-sim --controller --seeds 320`, at c122a842, broke `Convergence`: a leader still had a learner that its shard's target lacked. Seeds 0 to 149 passed, and the run of the next 300 was stopped early, with only this failure.

**What the trace shows.** The scenario had cut the power beside a forgotten leader 15 s earlier. The controller gave that shard a new target 1.8 s before `check_members` ran.

**The likely cause** is the scenario, which calls `settle` before every other such check. After the power cut it only waits, and does not report again the sizes that restarted leaders forget.

**What is left.** Nobody has shown that the move ends, nor why the controller made it. The scenario is unchanged, and has no expected failure, since any change shifts the seeds.
