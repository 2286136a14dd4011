-- What version 4 adds for schedules and held credits.

-- Those of which an account is a payer. Anybody can propose one.
create table schedules (
  account bigint not null,
  owner bigint not null,
  name text not null,
  first_day text,                  -- in UTC
  last_day text,
  row_count bigint not null,
  approved bigint,                 -- what the account's approval still allows, if it has given one
  primary key (account, owner, name)
);

-- What is held, once for each of its parties that is mirrored.
create table escrows (
  account bigint not null,
  payer bigint not null,
  name text not null,
  row_index bigint not null,       -- from 1
  recipient bigint not null,
  arbiter bigint,
  amount bigint not null,
  reference text not null,
  last_day text not null,
  primary key (account, payer, name, row_index)
);

drop view if exists trial_balance;

-- Each account's balance, against where the money came from. Debits equal credits if every payment within the mirror has both its lines, or is held.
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
  select null, 'other accounts', -coalesce(sum(change), 0) from lines
  where flow <> 'issued' and not exists (
    select 1 from accounts where account = lines.counterparty and (left_position is null or left_position >= lines.position))
  union all
  select null, 'held', sum(amount) from escrows
  where account = payer and recipient in (select account from accounts where left_position is null)
  having count(*) > 0
) as balances;
