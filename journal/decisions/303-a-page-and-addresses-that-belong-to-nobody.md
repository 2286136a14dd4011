# 303. A page that belongs to no node, and members who belong to none

**The page** is two static files. The second, a service worker, keeps the first on the device; an HTTP cache cannot, since Chromium does not serve a stale page when its host is down. The worker holds the
page's hash and checks its copy at every load. Without that, a false page that was served once could write itself into the cache, and outlive the host's repair. The published hash is that of `sha256sum`'s listing, so
checking it needs nothing of ours. `commons page check` also compares the network id that a host suggests, because the true page with a false id believes a false network.

**Public addresses** are set by an operator's action, and kept in the governance record, outside the roster. So the list is proved, whole, and the same from every node. Gossiping signed addresses would have
let a member's first node choose which of them the member sees.

**No outsider.** An address counts once what answers there names this network and that seat. A signature by the seat's key was the plan, and adds nothing: the operator who signed the address has that key, and
an outsider gives neither. What is left is the probe itself. If 99 liars all name one victim and 2 million devices each draw 8 addresses a week, it gets 9 requests a second. While writing this I found that the Java
library looked names up on its only thread, which an operator's slow name server could then have held; it no longer does.

**Which node.** None of these was built but the last.

| Begin at | A large co-op's node | Liars that are near everybody get |
|---|---|---|
| the member's own, until it asks them to leave | still takes every visit's first request | their share |
| the nearest of 8 | relieved | 96% of the devices: all that drew one |
| any of 8 | relieved | their share, and everybody's round trip is an average one |
| **any of the nearer half of 8, for ten minutes** | relieved | at most twice their share (`FailoverTest`) |

No node gives advice, so there is none to abuse. A node that fills refuses or is late, and its members draw again. The price is that other co-ops' nodes see which account a device asks about, so the page has a setting
against it, and the command spreads only after `commons discover`.
