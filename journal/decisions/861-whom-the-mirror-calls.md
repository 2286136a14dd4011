# Whom the mirror calls

A hostile recovery succeeds if its victim does not look at the page for three days. So somebody must call out, and a node must not: it would be calling addresses that members choose.

## The guard

A push subscription is a URL that a member gives, and the mirror sits inside the co-op's network.

| Option | Against it |
|---|---|
| Refuse private addresses when the member subscribes | Their name server answers differently at the call |
| Resolve at each call, refuse private ranges, and connect to the checked address | An inner network may have public addresses, as nearly all have under IPv6. It needs a second HTTP client, and still lets a member aim the co-op's machine at any stranger |
| **Call only listed origins, by default the four browsers' services** | A browser with a service of its own needs the operator's `--push-service` |

The list is checked at the subscription and again at each call, against a grammar with no `@`, `\` or `#`, so two parsers cannot disagree on the host. No redirect is followed, and no answer's body is read.
Webhooks are the operator's own, and may well be inside. Members cannot give one.

## What is sent

- **Warnings come from the account's state, not from actions.** A hash covers the keys, the board, the votes on those and the due time. Actions were the first idea, but a guardian's vote is in no filtered feed of the ward,
  a delay can restart through an action on a third account, and an election changes officers with no vote on the treasury at all.
- **One subscription for each key, and one waiting push for each topic.** A limit for each account would let a thief crowd out the owner's phone, and a plain queue would let a flood of small payments bury the warning.
- **A push names no amount.** It is only the mirror's word, and a shopkeeper would believe a lock screen. All are padded to one length, or the service could tell a recovery from a payment.
- A subscription is signed with its time, and an older one replaces no newer. Otherwise a false mirror could relay one, and later replay it to point the warnings at a dead address.
- Webhook events are stored a thousand to a row. A row for each would double the mirror's writes at the peak.

## The test in a browser

Chromium's push service cannot be replaced. Firefox's can, by `dom.push.serverURL`, so `web/browser/push-service.ts` speaks its WebSocket protocol and checks the VAPID signature.
Firefox subscribes from the page, the page is closed, and Firefox itself decrypts the push and wakes the worker, whose notification is then read back.
Not tried: the four real services, any other browser, a phone, and a click on the notification.
