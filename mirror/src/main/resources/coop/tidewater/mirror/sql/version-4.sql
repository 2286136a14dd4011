-- What version 4 adds to schema.sql and version-3.sql.

-- A rent's amount is that of its first unpaid day. It is stated if it is on its landlord's terms, and stopped if it has no mandate.
alter table rents add column ceiling bigint;
alter table rents add column last_day text;
alter table rents add column is_stated boolean;
alter table rents add column is_stopped boolean;
update accounts set claims_mark = 1 where account in (select recipient from rents);

-- The rents that the accounts have offered, and that are not yet accepted.
create table rent_offers (
  recipient bigint not null,
  payer bigint not null,
  name text not null,
  amount bigint not null,
  first_day text not null,
  last_day text,
  primary key (recipient, payer, name)
);
