-- The mirror's own: the versions from 5 on whose changes this database has.
create table versions (version integer primary key);
insert into versions values (5);

delete from rent_offers where recipient in (select account from accounts where left_position is not null);
