-- A dump of 0.8.0 that is loaded over this schema leaves its tables and functions behind.
drop table if exists imported, former_writers, sizes;

-- The last commit of each relay whose row in `writers` has gone, in case it returns.
create table former_writers (id bigint primary key, commits bigint not null);

create or replace function last_commit_1(writer bigint) returns bigint language sql stable as $$
    select greatest((select commits from writers where id = writer), (select commits from former_writers where id = writer), 0)
$$;

-- The journals whose ban was ever lifted. No import bans them.
create table if not exists lifted (name bytea primary key);

-- The keys of the stopped relays whose every mailbox has been imported.
create table imported (name bytea primary key);
alter table cell add imported_stamp bigint not null default 1;

insert into roll select 'lifted', name from lifted;
create or replace trigger keep_roll after insert or delete on lifted for each row execute function keep_roll();
create trigger keep_roll after insert or delete on imported for each row execute function keep_roll();

-- About what each other cell held when a relay last reached both.
create table sizes (cell text primary key, held_bytes bigint not null) with (vacuum_truncate = off);

-- Whether it had mailboxes under 0.8.0, which noted neither lifts nor imports.
alter table cell add has_unknown_past boolean not null default false;
update cell set has_unknown_past = exists(select from writers where mailboxes <> 0);

-- The cells that a command has set out to leave with no partition. Only those may be missing from the settings.
alter table cell add emptied_cells text[] not null default '{}';

-- Adds names to the table `list` or takes them off, and says whether that changed anything. It returns null, and does
-- nothing, unless the cell serves them all.
create or replace function set_listed_2(writer bigint, commit_number bigint, list text, ids bytea[], is_listed boolean)
returns boolean language plpgsql as $$
declare
    changes bigint;
begin
    perform pg_advisory_xact_lock_shared(fence());
    perform from cell for update;
    if not exists(select from unnest(ids) id where partition_of(id) not in (select number from served)) then
        execute format(
            case when is_listed then 'insert into %I select unnest($1) order by 1 on conflict do nothing'
            else 'delete from %I where name = any($1)' end,
            list
        ) using ids;
        get diagnostics changes = row_count;
        insert into lifted select unnest(ids) where list = 'banned' and not is_listed on conflict do nothing;
    end if;
    if changes > 0 then
        execute format('update cell set %I = fresh()', list || '_stamp');
    end if;
    perform end_commit_1(writer, commit_number, 0, 0);
    return changes > 0;
end $$;

-- So that a lift by 0.8.0 is noted too.
create or replace function set_listed_1(writer bigint, commit_number bigint, is_ban boolean, ids bytea[], is_listed boolean)
returns boolean language sql as $$
    select set_listed_2(writer, commit_number, case when is_ban then 'banned' else 'admitted' end, ids, is_listed)
$$;

-- Bans those of the journals whose ban was never lifted, and says of each whether it is banned now. The answer is
-- empty unless the cell serves them all. The lock on the cell's row keeps a lift from coming in between.
create or replace function import_bans_1(writer bigint, commit_number bigint, ids bytea[])
returns boolean[] language plpgsql as $$
begin
    perform pg_advisory_xact_lock_shared(fence());
    perform from cell for update;
    perform set_listed_2(
        writer, commit_number, 'banned',
        array(
            select id from unnest(ids) id
            where coalesce((select name from lifted where name = id), absent_1('lifted', id)) is null
                and not ((select has_unknown_past from cell) and exists(select from heads where name = id))
        ),
        true
    );
    return array(
        select exists(select from banned where name = id) from unnest(ids) with ordinality it (id, place)
        where not exists(select from unnest(ids) other where partition_of(other) not in (select number from served))
        order by place
    );
end $$;

-- The room that a relay's next commit is to take, which commits in other cells leave alone. It lapses if the relay dies.
alter table writers add reserved_bytes bigint not null default 0, add reserved_until timestamptz;

create or replace function reserve_1(writer bigint, commit_number bigint, bytes bigint) returns void language plpgsql as $$
begin
    update writers set reserved_bytes = bytes, reserved_until = clock_timestamp() + interval '30 s' where id = writer;
    perform end_commit_1(writer, commit_number, 0, 0);
end $$;

-- Whether the cell holds more than this, or the writer's reservation may lapse before this commit, which ends it.
-- The commits that ask take turns, so each sees what those before it have added.
create or replace function holds_over_1(writer bigint, bytes bigint) returns boolean language plpgsql strict as $$
declare
    is_late boolean;
begin
    perform pg_advisory_xact_lock_shared(fence()), pg_advisory_xact_lock(fence() + 4);
    is_late := (select reserved_until < clock_timestamp() + interval '15 s' from writers where id = writer);
    update writers set reserved_until = null where id = writer and is_late is not null;
    return is_late is true or (select held_bytes > bytes from sums);
end $$;

-- Whether the service has had a bucket with a marker. No relay then marks another by itself.
alter table cell add has_marked boolean not null default false;

-- A cell that no relay has written to for 10 s may have been resumed from a snapshot with its memory, so it begins a run.
alter table cell add resumption bigint not null default 0;

create or replace function note_silence_1() returns void language plpgsql as $$
begin
    if (select max(seen) < now() - interval '10 s' from writers) then
        update cell set resumption = fresh() # (extract(epoch from now()) * 1000000)::bigint;
        notify kinfold;
    end if;
end $$;

create or replace function barrier_1(writer bigint) returns void language plpgsql as $$
begin
    update writers set seen = now() where id = writer and seen >= now() - interval '10 s';
    if not found then
        perform note_silence_1();
        update writers set seen = now() where id = writer returning id into strict writer;
    end if;
    perform set_config('kinfold.barrier', pg_current_wal_insert_lsn()::text, false);
end $$;
