# The whole target, with nothing shared

**The question.** Do five replicas of two cores and 1 GiB take 2,300 real purchases a second from 4,000 servers, beside 200 watchers, a storm and a lost leader? Do they keep every acknowledged token
when all five lose power, and when a region is cut off?

One machine cannot say. An answer of `micro` costs about 60 ms there, so the target's sales need 140 cores, the watchers' samples 280, and the storm's replays 530 more. It also cannot lose power.
