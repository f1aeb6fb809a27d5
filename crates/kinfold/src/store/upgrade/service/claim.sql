-- Claims one old cell for the service that has printed this. No old relay can read or write it afterwards.
-- It can be run again, and `kinfold service backup` still works. Save what it prints for `--generations`.
--
-- To go back, stop the cells for good, run the next line, and then the old program's `service renew`:
--   create or replace view kinfold.served as select number, moves, generation from kinfold.partitions where state = 'open';
begin;
create table if not exists kinfold.claim (is_only boolean primary key default true check (is_only), claim text not null);
update kinfold.claim set claim = 'broken' where exists (select from kinfold.served);
insert into kinfold.claim (claim) values ('CLAIM') on conflict do nothing;
create or replace view kinfold.served as select number, moves, generation from kinfold.partitions where false;
commit;

-- Each commit gives a head a random tag, so their sum tells a partition from all its earlier states.
-- A cell that was loaded from a dump has another origin.
select number, generation, coalesce(tags, 0) as tags,
    case when origin = kinfold.origin() and not exists (select from kinfold.served) then claim else 'broken' end as claim
from kinfold.cell, kinfold.claim, kinfold.partitions
    left join (select kinfold.partition_of(name) as number, sum(tag) as tags from kinfold.heads group by 1) sums using (number)
where state = 'open' order by number;
