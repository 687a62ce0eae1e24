# B50: a slow server admitted a batch that then expired whole

**Found by** an independent test under load.

**How it showed.** A server with one thread took 233 calls for 500 tokens of SmolLM2, computed for 146 s, and served none.

**Cause.** A lane took 256 runs whatever its speed, and each order's lifetime was checked as if it shared the lane with three others.

**Fix.** A lane measures its speed as it runs, in floors (`server/src/pace.rs`). It takes a run only if an equal part of half that speed would finish its most pressed run in time.
It always takes four, which an order's lifetime allows for. Other orders wait.

I rejected admission at the floor speed, which would hold a fast lane to a few long runs. A measurement at the start would not see a machine that has become busy.

**Cost.** Smaller batches on a slow server, and a new lane fills over several batches. One long order holds its whole lane to its pace. A lane that slows to under half its speed after
it has filled can still lose its runs, at no cost to their users' trust.

**Test.** gateway `a_lane_takes_no_more_runs_than_it_is_known_to_finish_before_they_expire`.
