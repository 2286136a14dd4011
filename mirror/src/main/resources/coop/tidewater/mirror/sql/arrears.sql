-- The last two columns have the check digits, and are text: a spreadsheet rounds the long numbers of accounts that are opened after a rescue.
create view arrears as
select creditor, debtor, kind, name, month, day as due, amount, paid, forgiven, outstanding,
  creditor || '-' || substr(cast(198 - creditor % 97 * 100 % 97 as text), 2) as creditor_name,
  debtor || '-' || substr(cast(198 - debtor % 97 * 100 % 97 as text), 2) as debtor_name
from claims
where outstanding > 0 and consent = 'accepted' and day < (select today from mirror);
