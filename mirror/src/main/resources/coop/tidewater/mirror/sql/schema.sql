-- The same for SQLite and PostgreSQL. Amounts count the unit's smallest part, and times are in UTC.

-- One row. Lines and balances are as of its position. The rest is at least as new, once the table "pending" is empty.
create table mirror (
  network text not null,
  scope text not null,
  unit text not null,
  decimals integer not null,
  position bigint not null,
  time timestamptz,
  today date,                      -- of that time, in the mirror's time zone
  feed_cursor text not null,
  bookmark text not null,
  writer text not null             -- the process that may write
);

create table accounts (
  account bigint primary key,
  name text not null,              -- with its check digits, as in 1042-76
  balance bigint,                  -- null until it has been read, as are the next six
  credit_limit bigint,
  is_steward boolean,
  is_treasury boolean,
  is_frozen boolean,
  is_locked boolean,
  is_closed boolean,
  since_position bigint not null,  -- its lines up to here come from its statement, and later ones from the feed
  left_position bigint,            -- where it moved to another co-op. Its lines and balance end there
  access_mark bigint not null default 0,
  claims_mark bigint not null default 0
);

create table lines (
  position bigint not null,
  account bigint not null,
  time timestamptz not null,
  number bigint,                   -- of the action, if this account signed it
  verdict text not null,
  flow text not null,              -- none, paid, received, issued or unmoved
  counterparty bigint,
  amount bigint not null,
  change bigint not null,          -- what it added to the balance
  reference text not null,
  primary key (position, account)
);
create index lines_by_account on lines (account, position);

-- What the accounts are owed, with their invoices that have ended. Each month of a rent is a row.
create table claims (
  creditor bigint not null,
  debtor bigint,                   -- null for an invoice to whoever has its link
  kind text not null,              -- invoice, refund or rent
  name text not null,
  month text,
  amount bigint not null,
  paid bigint not null,
  forgiven bigint not null,
  outstanding bigint not null,
  consent text not null,           -- the debtor's: offered, accepted or declined
  day date not null                -- when it is due or, once nothing is outstanding, when it ended
);
create index claims_by_parties on claims (creditor, debtor);

-- What the accounts owe, with the invoices that they have not accepted.
create table debts as select * from claims;
create index debts_by_debtor on debts (debtor);

-- The monthly payments that are set up to the accounts. Anybody can set one up.
create table rents (
  recipient bigint not null,
  payer bigint not null,
  name text not null,
  amount bigint not null,
  next_month text not null,
  is_held boolean not null
);
create index rents_by_parties on rents (recipient, payer);
create index rents_by_payer on rents (payer);

-- The accounts' roles, in any space.
create table roles (
  account bigint not null,
  space bigint not null,
  role text not null,              -- invited, member, moderator or admin
  primary key (account, space)
);
create index admins on roles (space) where role = 'admin';

-- Those with an admin in the co-op.
create table spaces (
  space bigint primary key,
  name text,
  is_open boolean,
  is_closed boolean,               -- encrypted, so its posts are not mirrored
  members bigint,
  posts bigint,
  newest_post bigint
);

create table posts (
  post bigint primary key,
  space bigint not null,
  author bigint not null,
  time timestamptz not null,
  text text                        -- null once it is erased, and in PostgreSQL without --texts
);
create index posts_by_space on posts (space, post);

-- The rest is the mirror's own.

-- What is still to be read from the ledger.
create table pending (
  kind text not null,
  subject bigint not null,
  detail text not null,
  primary key (kind, subject, detail)
);

create table erasures (post bigint primary key);

create table webhook_queue (
  url text not null,               -- a name that hides the address's secrets
  number bigint not null,
  id text not null,
  body text not null,
  primary key (url, number)
);

create table subscriptions (
  account bigint not null,
  device text not null,
  made bigint not null,
  subscription text not null,
  primary key (account, device)
);

create table push_queue (
  account bigint not null,
  device text not null,
  topic text not null,
  position bigint not null,
  subscription text not null,
  failures integer not null,
  due bigint not null,
  primary key (account, device, topic)
);
create index pushes_by_due on push_queue (due);
