-- The journals whose ban was ever lifted. No import bans them.
create table lifted (name bytea primary key);

-- The keys of the stopped relays whose every mailbox has been imported.
create table imported (name bytea primary key);
alter table cell add imported_stamp bigint not null default 1;

-- Whether it had mailboxes under 0.8.0, which noted neither lifts nor imports.
alter table cell add has_unknown_past boolean not null default false;
update cell set has_unknown_past = exists(select from writers where mailboxes <> 0);

-- The cells that a command has set out to leave with no partition. Only those may be missing from the settings.
alter table cell add emptied_cells text[] not null default '{}';

-- Adds names to the table `list` or takes them off, and says whether that changed anything. It returns null, and does
-- nothing, unless the cell serves them all.
create function set_listed_2(writer bigint, commit_number bigint, list text, ids bytea[], is_listed boolean)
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
create function import_bans_1(writer bigint, commit_number bigint, ids bytea[])
returns boolean[] language plpgsql as $$
begin
    perform pg_advisory_xact_lock_shared(fence());
    perform from cell for update;
    perform set_listed_2(
        writer, commit_number, 'banned',
        array(
            select id from unnest(ids) id where not exists(select from lifted where name = id)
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

-- Whether the cell holds more than this. The commits that ask take turns, so each sees what those before it have added.
create function holds_over_1(bytes bigint) returns boolean language plpgsql strict as $$
begin
    perform pg_advisory_xact_lock_shared(fence()), pg_advisory_xact_lock(fence() + 4);
    return (select held_bytes > bytes from sums);
end $$;

-- Whether the service has had a bucket with a marker. No relay then marks another by itself.
alter table cell add has_marked boolean not null default false;
