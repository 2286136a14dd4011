# 699: Planted bugs that survived the new order

| Planted | Its simulated test | Now |
|---|---|---|
| `payload-not-signed` | passed | `PayloadTest` checks the signature itself |
| `pages-never-slowed` | passed | `SyncServerTest` checks the lane. No scenario shows any more that slow pages earn their place |
| `forgiven-before-certified` | gave the same 1 MB and 363 events with and without it | Removed. It was about creators' budgets, which are gone. The line that it changed still slows a node's own events, and has no test |
| `pulls-without-a-quota`, `serve-quota-never-cut` | filled its heap, which does not count as failing | `ServeQuotaTest` checks the quota itself |
| `late-disk-answers` | had not failed when it was stopped, after over six processor-minutes of disasters | `ReadGateTest`. The disasters found it twice in 30 seeds under the old order ([690](690-whole-nodes-in-the-simulator.md)), and need a blow that does so again |
