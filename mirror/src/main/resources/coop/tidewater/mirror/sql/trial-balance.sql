-- Each account's balance, against where the money came from. Debits equal credits if every payment within the mirror has both its lines.
-- Credits that are held have one line at each of two positions, and a party may move in between. So those lines all count as from outside.
create view trial_balance as
select account, name,
  case when balance < 0 then -balance else 0 end as debit,
  case when balance > 0 then balance else 0 end as credit
from (
  select account, name, balance from accounts
  union all
  select null, 'opening balances', (select coalesce(sum(change), 0) from lines) - coalesce(sum(balance), 0) from accounts
  union all
  select null, 'issued', -coalesce(sum(change), 0) from lines where flow = 'issued'
  union all
  select null, 'other accounts', -coalesce(sum(change), 0) - (
    select coalesce(sum(amount), 0) from escrows
    where account = payer and recipient in (select account from accounts where left_position is null))
  from lines
  where flow <> 'issued' and (
    reference like '% (held)' or reference like '% (released)' or reference like '% (returned)' or not exists (
      select 1 from accounts where account = lines.counterparty and (left_position is null or left_position >= lines.position)))
  union all
  select null, 'held', sum(amount) from escrows
  where account = payer and recipient in (select account from accounts where left_position is null)
  having count(*) > 0
) as balances;
