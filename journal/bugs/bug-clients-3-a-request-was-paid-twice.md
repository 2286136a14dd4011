# clients-3: A request was paid twice, by the command's own advice

**Found by** a tester of the clients, on real nodes. A laptop had paid last week's request, and a phone this week's. On the laptop the command showed only last week's payment, and advised `--again`. That paid this week's a second time.

**Cause.** With `--again`, a request that the ledger would refuse goes as a plain transfer. But `--again` was checked only against the folder's own payments.

**Fix.** Before it goes round the ledger's guard, the outbox searches the proved statement back to its own last equal payment. `--again` must name the newest, whichever device made it.
The tester proposed to go round only if the named action had paid this very request. That would leave a weekly request with a name unpayable, since the ledger pays a name once.

**Test.** `SecondDeviceTest`, with and without a name. The page had the [same mistake](bug-page-1-a-request-named-like-an-invoice.md) in another place.
The tester's script passes, with and without its trigger.
