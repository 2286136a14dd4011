-- The debt that a line paid, if its action named one. Its name is the line's reference. Lines from before the account was followed have none.
create table paid_debts (
  position bigint primary key,
  kind text not null,              -- invoice, refund or rent
  month text
);
