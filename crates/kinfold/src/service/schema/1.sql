create schema if not exists kinfold;

-- A program refuses a database with a migration that it does not know, unless that one breaks nothing.
create table migrations (version integer primary key, is_breaking boolean not null default true);

-- A random number that is never 0.
create function fresh() returns bigint language sql volatile
return ('x' || left(encode(sha256(uuid_send(gen_random_uuid())), 'hex'), 16))::bit(64)::bigint | 1;

-- The seconds since 1970, and then 31 random bits.
create function new_generation() returns bigint language sql volatile
return (floor(extract(epoch from clock_timestamp()))::bigint << 31) | (fresh() & 2147483647);

-- It differs in a database that was loaded from a dump.
create function origin() returns text language sql stable as
$$ select system_identifier || '/' || 'kinfold.migrations'::regclass::oid from pg_control_system() $$;

-- The first ten bits of a journal's id or a phone's key. So a partition is one range of each table.
create function partition_of(name bytea) returns integer language sql immutable
return get_byte(name, 0) * 4 + get_byte(name, 1) / 64;

-- One row. Each stamp changes with the table that it is named after, so that relays read that only then.
create table cell (
    is_only boolean primary key default true check (is_only),
    service bytea not null,
    name text not null,
    all_cells text[] not null,
    origin text not null,
    has_admitted boolean not null default false,
    partitions_stamp bigint not null default fresh(),
    banned_stamp bigint not null default fresh(),
    admitted_stamp bigint not null default fresh()
);

-- The partitions of which this cell has rows. It serves only the open ones.
create table partitions (
    number integer primary key check (number between 0 and 1023),
    state text not null check (state in ('arriving', 'open', 'leaving')),
    -- The cell that it is leaving for.
    next_cell text,
    -- How often it has moved. Of two cells that claim it, the one with the lower number has been put back.
    moves integer not null,
    generation bigint not null
);
create view served as select number, moves, generation from partitions where state = 'open';

-- One row for each mailbox. A small commit adds to the tail, which rewrites only this row.
create table heads (
    count bigint not null,
    tag bigint not null,
    held_bytes bigint not null,
    name bytea primary key,
    -- The numbers of its slabs, of eight bytes each.
    slabs bytea not null,
    tail bytea not null
) with (
    fillfactor = 50, toast_tuple_target = 8160,
    autovacuum_vacuum_scale_factor = 0.05, autovacuum_vacuum_cost_limit = 2000, vacuum_truncate = off
);
alter table heads alter name set storage plain, alter slabs set storage plain, alter tail set storage plain,
    alter tail set statistics 0;

-- The older layers of heads. A slab is like a leaf, but is soon replaced, so vacuum has far more to do here.
create table slabs (name bytea primary key, page bytea not null) with (
    toast_tuple_target = 8160,
    autovacuum_vacuum_scale_factor = 0.05, autovacuum_vacuum_cost_limit = 2000, vacuum_truncate = off,
    toast.autovacuum_vacuum_scale_factor = 0.05, toast.autovacuum_vacuum_cost_limit = 2000,
    toast.vacuum_truncate = off
);
alter table slabs alter name set storage plain, alter page set storage external, alter page set statistics 0;

-- A leaf never changes. Its name is its journal's id and eight random bytes.
create table leaves (name bytea primary key, page bytea not null) with (
    autovacuum_vacuum_scale_factor = 0.02, autovacuum_vacuum_cost_limit = 2000, vacuum_truncate = off,
    toast.autovacuum_vacuum_scale_factor = 0.02, toast.autovacuum_vacuum_cost_limit = 2000,
    toast.vacuum_truncate = off
);
alter table leaves alter name set storage plain, alter page set storage external, alter page set statistics 0;

-- Each name is a journal's id, and the key of a phone that the journal names.
create table seats (name bytea primary key);
create index on seats (substr(name, 33), substr(name, 1, 32));

-- What is kept about each phone, by its key.
create table records (name bytea primary key, record bytea not null)
with (fillfactor = 70, autovacuum_vacuum_scale_factor = 0.05, vacuum_truncate = off);

-- One row for each run of a relay, so that commits share no row. It has the number of the run's last commit, and
-- what its commits have added to the cell. Row 0 has what the operator's commands and old runs have.
create table writers (
    id bigint primary key,
    commits bigint not null default 0,
    held_bytes bigint not null default 0,
    mailboxes bigint not null default 0,
    seen timestamptz not null default now(),
    takes_duties boolean not null default false
) with (fillfactor = 10, vacuum_truncate = off);
insert into writers (id) values (0);
create view sums as
select sum(held_bytes)::bigint as held_bytes, sum(mailboxes)::bigint as mailboxes,
    count(*) filter (where takes_duties and seen > now() - interval '5 s') as relays
from writers;

create table banned (name bytea primary key);
create table admitted (name bytea primary key);

-- Whoever closes a partition holds this lock alone, so no commit that saw it open is still under way.
-- The next three numbers are the locks of migrations, of the lease and of the operator's commands.
create function fence() returns bigint language sql immutable return 7741532114::bigint;

-- Every statement whose answer a phone may hear ends with this. Its transaction waits for no disk, so its locks are free
-- and its news leaves at once. The relay relies on none of it until `barrier_1`, which follows, is in two sites.
create function end_commit_1(writer bigint, commit_number bigint, new_bytes bigint, new_mailboxes bigint)
returns void language plpgsql as $$
begin
    update writers set commits = greatest(commits, commit_number), held_bytes = held_bytes + new_bytes,
        mailboxes = mailboxes + new_mailboxes
    where id = writer;
    if not found then
        raise 'this relay has no row in the table `writers`';
    end if;
    perform set_config('synchronous_commit', 'off', true);
end $$;

-- A write that only a true primary can get to a second site. It leaves a place in the log in the setting
-- `kinfold.barrier`. A copy that has flushed so far has that write, and all that the session has written or read before.
create function barrier_1(writer bigint) returns void language plpgsql as $$
begin
    update writers set seen = now() where id = writer returning id into strict writer;
    perform set_config('kinfold.barrier', pg_current_wal_insert_lsn()::text, false);
end $$;

-- A head as a relay reads it. With no generation, this cell does not serve it. `pages` has each of its slabs, or
-- null for one that is not sent.
create type found_head as (
    id bytea, generation bigint, count bigint, tag bigint, held_bytes bigint, slabs bytea, tail bytea, pages bytea[]
);

-- It sends no slab whose number is in `known`, and none at all if that is null.
create function heads_1(ids bytea[], known bytea) returns setof found_head language sql stable as $$
    select id, (select generation from served where number = partition_of(id)), count, tag, held_bytes, slabs, tail,
        array(
            select case when position(substr(heads.slabs, at, 8) in known) = 0
                then (select page from slabs where name = id || substr(heads.slabs, at, 8)) end
            from (select generate_series(1, length(heads.slabs), 8) as at) it
        )
    from (select unnest(ids) as id) it left join lateral (select * from heads where name = id offset 0) heads on true
$$;

-- A group commit. It swaps each head that still has its tag in `befores`, and only compares the checked ones. The
-- journals that have another tag or generation, or that this cell does not serve, are left in the setting
-- `kinfold.lost` for `lost_heads_1`. Journals come in order, so two commits cannot deadlock. A tag of 0 stands for
-- no head. With a list of slabs, the tail replaces the old one. With none, it goes in front.
--
-- A swap also loses if another commit is changing its head. A wait for that one would hold up the whole batch, and
-- then all relays would commit in turn. A row with no `xmax` has no lock, which spares the usual swap a second look.
--
-- The relays are told each changed head's id and count. A message has room for 99 of those.
create function commit_1(
    writer bigint, commit_number bigint,
    ids bytea[], generations bigint[], befores bigint[], afters bigint[], growths bigint[], wipes boolean[],
    slab_lists bytea[], tails bytea[],
    slab_names bytea[], slab_pages bytea[], dropped_slabs bytea[],
    leaf_names bytea[], leaf_pages bytea[], dropped_leaves bytea[], new_seats bytea[], dropped_seats bytea[],
    checked_ids bytea[], checked_generations bigint[], checked_tags bigint[]
) returns void language plpgsql as $$
declare
    swap record;
    lost bytea[] := '{}';
    news bytea := '';
    new_count bigint;
    new_bytes bigint := 0;
    new_mailboxes bigint := 0;
begin
    perform pg_advisory_xact_lock_shared(fence());
    for swap in
        select it.*, it.generation = (select generation from served where number = partition_of(it.id)) as is_served
        from (
            select unnest(ids) as id, unnest(generations) as generation, unnest(befores) as before,
                unnest(afters) as after, unnest(growths) as growth, unnest(wipes) as wipes,
                unnest(slab_lists) as slabs, unnest(tails) as tail
        ) it
    loop
        if swap.is_served is not true then
            found := false;
        elsif swap.before = 0 then
            insert into heads values (1, swap.after, swap.growth, swap.id, coalesce(swap.slabs, ''), swap.tail)
            on conflict do nothing returning count into new_count;
            new_mailboxes := new_mailboxes + found::integer;
        else
            update heads set count = count + 1, tag = swap.after, held_bytes = held_bytes + swap.growth,
                slabs = coalesce(swap.slabs, slabs),
                tail = case when swap.slabs is null then swap.tail || tail else swap.tail end
            where name = swap.id and tag = swap.before
                and (xmax = 0 or exists(select from heads where name = swap.id for update skip locked))
            returning count into new_count;
        end if;
        if not found then
            lost := array_append(lost, swap.id);
            continue;
        end if;
        new_bytes := new_bytes + swap.growth;
        if swap.after = 0 then
            delete from heads where name = swap.id;
            new_mailboxes := new_mailboxes - 1;
            new_count := 0;
        end if;
        news := news || swap.id || int8send(new_count);
        if swap.wipes then
            delete from slabs where name between swap.id and swap.id || '\xffffffffffffffff'::bytea;
            delete from leaves where name between swap.id and swap.id || '\xffffffffffffffff'::bytea;
        end if;
    end loop;
    for at in 1..length(news) by 99 * 40 loop
        perform pg_notify('kinfold', encode(substr(news, at, 99 * 40), 'hex'));
    end loop;
    if cardinality(slab_names) > 0 then
        insert into slabs select * from (select unnest(slab_names) as name, unnest(slab_pages)) it
        where substr(it.name, 1, 32) <> all(lost);
    end if;
    if cardinality(dropped_slabs) > 0 then
        delete from slabs where name = any(dropped_slabs) and substr(name, 1, 32) <> all(lost);
    end if;
    if cardinality(leaf_names) > 0 then
        insert into leaves select * from (select unnest(leaf_names) as name, unnest(leaf_pages)) it
        where substr(it.name, 1, 32) <> all(lost);
    end if;
    if cardinality(dropped_leaves) > 0 then
        delete from leaves where name = any(dropped_leaves) and substr(name, 1, 32) <> all(lost);
    end if;
    if cardinality(new_seats) + cardinality(dropped_seats) > 0 then
        insert into seats select seat from unnest(new_seats) seat where substr(seat, 1, 32) <> all(lost)
        on conflict do nothing;
        delete from seats where name = any(dropped_seats) and substr(name, 1, 32) <> all(lost);
    end if;
    if cardinality(checked_ids) > 0 then
        lost := lost || array(
            select it.id
            from (select unnest(checked_ids) as id, unnest(checked_generations) as generation, unnest(checked_tags) as tag) it
            where it.tag <> coalesce((select tag from heads where name = it.id), 0)
                or it.generation is distinct from (select generation from served where number = partition_of(it.id))
        );
    end if;
    perform set_config('kinfold.lost', lost::text, false), end_commit_1(writer, commit_number, new_bytes, new_mailboxes);
end $$;

-- The heads that the session's last group commit has lost to, and then its barrier.
create function lost_heads_1(writer bigint, known bytea) returns setof found_head language plpgsql as $$
declare
    lost bytea[] := current_setting('kinfold.lost');
begin
    if cardinality(lost) > 0 then
        return query select * from heads_1(lost, known);
    end if;
    perform barrier_1(writer);
end $$;

-- Swaps each phone's record if it is still as in `befores`, and says whether it was. Phones come in order.
create function swap_records_1(writer bigint, commit_number bigint, phones bytea[], befores bytea[], afters bytea[])
returns boolean[] language plpgsql as $$
declare
    swap record;
    won boolean[] := '{}';
begin
    perform pg_advisory_xact_lock_shared(fence());
    for swap in select unnest(phones) as phone, unnest(befores) as before, unnest(afters) as after loop
        perform from served where number = partition_of(swap.phone);
        if found and swap.before = '' then
            insert into records values (swap.phone, swap.after) on conflict do nothing;
        elsif found then
            update records set record = swap.after where name = swap.phone and record = swap.before;
        end if;
        won := array_append(won, found);
        if found and swap.after = '' then
            delete from records where name = swap.phone;
        end if;
    end loop;
    perform end_commit_1(writer, commit_number, 0, 0);
    return won;
end $$;

-- A page of the journals that name a phone, their heads' counts, and the partitions for which that answer holds.
create function seats_1(
    writer bigint, commit_number bigint, phone bytea, first_id bytea, page bigint,
    out ids bytea[], out counts bigint[], out numbers integer[]
) language plpgsql as $$
begin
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

-- Adds journals to the banned or the admitted ones, or takes them off, and says whether that changed anything. It
-- returns null, and does nothing, unless the cell serves them all.
create function set_listed_1(writer bigint, commit_number bigint, is_ban boolean, ids bytea[], is_listed boolean)
returns boolean language plpgsql as $$
declare
    list text := case when is_ban then 'banned' else 'admitted' end;
    changes bigint;
begin
    perform pg_advisory_xact_lock_shared(fence());
    if not exists(select from unnest(ids) id where partition_of(id) not in (select number from served)) then
        execute format(
            case when is_listed then 'insert into %I select unnest($1) order by 1 on conflict do nothing'
            else 'delete from %I where name = any($1)' end,
            list
        ) using ids;
        get diagnostics changes = row_count;
    end if;
    if changes > 0 then
        execute format('update cell set %I = fresh()', list || '_stamp');
    end if;
    perform end_commit_1(writer, commit_number, 0, 0);
    return changes > 0;
end $$;
