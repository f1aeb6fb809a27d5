-- PostgreSQL takes a page of zeros for an empty one, so its rows vanish with no error. The roll names each row a
-- second time, and a row that is on the roll but not in its table is damage.

select pg_advisory_xact_lock(fence());

-- A dump of 0.8.0 that is loaded over this schema leaves it behind.
drop table if exists roll;

-- Commits wait for this, so it takes only so many of the rows that are there already.
create table roll with (autovacuum_vacuum_scale_factor = 0.05, autovacuum_vacuum_cost_limit = 2000, vacuum_truncate = off) as
    (select 'heads' collate "C" as list, name from heads limit 2000000)
    union all (select 'slabs', name from slabs limit 500000)
    union all (select 'leaves', name from leaves limit 500000)
    union all (select 'seats', name from seats limit 500000)
    union all (select 'banned', name from banned limit 500000)
    union all (select 'admitted', name from admitted limit 250000)
    union all (select 'records', name from records limit 250000);
alter table roll add primary key (list, name);
create index on roll (substr(name, 33)) where list = 'seats';

create or replace function keep_roll() returns trigger language plpgsql as $$
begin
    if tg_op = 'INSERT' then
        insert into kinfold.roll values (tg_table_name, new.name) on conflict do nothing;
    else
        delete from kinfold.roll where list = tg_table_name::text and name = old.name;
    end if;
    return null;
end $$;
create trigger keep_roll after insert or delete on heads for each row execute function keep_roll();
create trigger keep_roll after insert or delete on slabs for each row execute function keep_roll();
create trigger keep_roll after insert or delete on leaves for each row execute function keep_roll();
create trigger keep_roll after insert or delete on seats for each row execute function keep_roll();
create trigger keep_roll after insert or delete on banned for each row execute function keep_roll();
create trigger keep_roll after insert or delete on admitted for each row execute function keep_roll();
create trigger keep_roll after insert or delete on records for each row execute function keep_roll();

create or replace function keep_writers_roll() returns trigger language plpgsql as $$
begin
    if tg_op = 'INSERT' then
        insert into kinfold.roll values ('writers', int8send(new.id)) on conflict do nothing;
    else
        delete from kinfold.roll where list = 'writers' and name = int8send(old.id);
    end if;
    return null;
end $$;
create trigger keep_roll after insert or delete on writers for each row execute function keep_writers_roll();
insert into roll select 'writers', int8send(id) from writers;

-- No row has that `ctid`, but the index alone cannot tell.
create or replace function lost_writers_1() returns setof bytea language sql stable as $$
    select name from roll where list = 'writers' except select int8send(id) from writers where ctid <> '(0,0)'
$$;

-- Call it for a row that the same statement has not found. It fails if that row should be there, and is null otherwise.
create or replace function absent_1(its_list text, its_name bytea) returns bytea language plpgsql stable as $$
begin
    if (
        select bool_or(list = its_list and name = its_name and ctid is not null) from roll where list = its_list and name = its_name
    ) then
        raise data_corrupted using message = format(
            'table %s has lost a row; if this lasts, switch over to another copy: %s', its_list, encode(its_name, 'hex')
        );
    end if;
    return null;
end $$;

-- Is true, or fails because a table has lost a row in this range. With `ctid`, the index alone cannot answer.
create or replace function is_whole_1(its_list text, first_name bytea, end_name bytea) returns boolean language plpgsql stable as $$
begin
    execute format(
        'select count(absent_1(list, name)) from roll where list = $1 and name >= $2 and name < $3
            and (select name = roll.name and ctid is not null from %I where name = roll.name) is not true',
        its_list
    ) using its_list, first_name, end_name;
    return true;
end $$;

-- A page of the names in a table. It fails if the table has lost one of those.
create or replace function names_1(its_list text, after bytea, page bigint) returns setof bytea language plpgsql stable as $$
begin
    perform is_whole_1(its_list, after, coalesce(
        (select name from roll where list = its_list and name > after order by name offset page limit 1),
        decode(repeat('ff', 33), 'hex')
    ));
    return query execute format('select name from %I where name > $1 order by name limit $2', its_list) using after, page;
end $$;

-- The next two are as before, but for `absent_1`. They keep their names, so that relays of 0.8.0 call them too.
create or replace function heads_1(ids bytea[], known bytea) returns setof found_head language sql stable as $$
    select id, (select generation from served where number = partition_of(id)), count, tag, held_bytes, slabs,
        -- Once a page of zeros is used again, the index can lead to another journal's head.
        case when heads.name = id then tail else absent_1('heads', id) end,
        array(
            select case when position(slab in known) = 0
                then coalesce((select page from slabs where name = id || slab), absent_1('slabs', id || slab)) end
            from (select substr(heads.slabs, generate_series(1, length(heads.slabs), 8), 8) as slab) it
        )
    from (select unnest(ids) as id) it left join lateral (select * from heads where name = id offset 0) heads on true
$$;

create or replace function seats_1(
    writer bigint, commit_number bigint, phone bytea, first_id bytea, page bigint,
    out ids bytea[], out counts bigint[], out numbers integer[]
) language plpgsql as $$
begin
    perform absent_1(list, name) from roll where list = 'seats' and substr(name, 33) = phone
        and (select name = roll.name and ctid is not null from seats where name = roll.name) is not true;
    select coalesce(array_agg(it.id), '{}'),
        coalesce(array_agg(coalesce((select count from heads where name = it.id), 0)), '{}'),
        array(select number from served)
    into ids, counts, numbers
    from (
        select substr(name, 1, 32) as id from seats
        where substr(name, 33) = phone and substr(name, 1, 32) >= first_id
            and (select true from served where number = partition_of(name))
        order by 1 limit page
    ) it;
    perform end_commit_1(writer, commit_number, 0, 0);
end $$;
