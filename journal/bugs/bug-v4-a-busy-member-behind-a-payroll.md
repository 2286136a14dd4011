# A busy member waited for seconds when a payroll began

**Found by** `payroll.json`, scaled down, on four real nodes of one core. The others' p99 was 578 ms, but their p99.9 was 5.3 s, all in the payroll's first nine seconds.

**Cause.** A gateway has one line for bulk senders with under 64 actions open, who are only busy members, and one for the rest. It chose the line as each action came.
So the first 60 transfers of every treasury stood in the members' line, 18,000 in all. A busy member who waited behind them soon had 64 open, and joined the treasuries.
The test of that line had let all transfers in before it sent any, which no client does.

**Fix,** in both libraries. An action that comes up in the members' line moves to the other if its account has 64 open by then, and that costs no turn.

**Tests.** `SendWindowTest.aBusyMemberIsNotOneAmongHundredsOfTreasuries`, and its twin in `send-window.test.ts`. Without the fix, 4 of the member's 20 payments left within a hundred receipts.
