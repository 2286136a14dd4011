-- What version 3 adds to schema.sql.

-- Where an account that has come back had left, for a rescue that gives its return up.
alter table accounts add column left_before bigint;

-- Those whose calls are queued, by the name that stands in webhook_queue.url.
create table webhooks (name text primary key);
