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
