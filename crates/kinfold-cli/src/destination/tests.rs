use std::fs;

use super::aside::INDEX;
use super::*;

/// Exports each key with itself as its value, and checks that every value can be found.
fn export(path: &Path, keys: &[&str]) -> Vec<(String, Why)> {
    let mut destination = Destination::open(path, true, &path.join("home")).unwrap();
    for (index, key) in keys.iter().enumerate() {
        let at = if keys[..index].contains(key) { Err(Why::ConcurrentValue) } else { Ok(*key) };
        let fill = |file: &mut dyn Write| Ok(file.write_all(key.as_bytes())?);
        destination.write(&(*key).into(), at, FactId([index as u8; 32]), fill).unwrap();
    }
    let aside =
        Vec::from_iter(destination.finish().unwrap().entries().unwrap().map(Result::unwrap));
    for key in keys {
        let moved = aside.iter().find(|entry| entry.key == *key);
        let file = path.join(moved.map_or(*key, |entry| &entry.path));
        assert_eq!(fs::read_to_string(file).unwrap(), *key);
    }
    aside.into_iter().map(|entry| (entry.key, entry.why)).collect()
}

#[test]
fn keys_that_are_not_plain_paths_stay_inside() {
    let outer = tempfile::tempdir().unwrap();
    let absolute = format!("{}/absolute", outer.path().display());
    let long = "é".repeat(200);
    let keys = ["../up", "a/../../up", &absolute, "", ".", "a//b", "a/", "a\0b", &long];
    let aside = export(&outer.path().join("out"), &keys);
    assert_eq!(aside, keys.map(|key| (key.to_owned(), Why::NotAPlainPath)));
    assert_eq!(fs::read_dir(outer.path()).unwrap().count(), 1);
}

#[test]
fn clashes_and_concurrent_values_lose_nothing() {
    let out = tempfile::tempdir().unwrap();
    let index = format!("{ASIDE}/{INDEX}");
    let aside = export(out.path(), &["a", "a/b", "c/d", "c", "e", "e", &index]);
    let taken = |key: &str| (key.to_owned(), Why::PathTaken);
    let concurrent = ("e".to_owned(), Why::ConcurrentValue);
    assert_eq!(aside, [taken("a/b"), taken("c"), concurrent, taken(&index)]);
    assert_eq!(fs::read_to_string(out.path().join(index)).unwrap().lines().count(), 4);
}

#[test]
fn the_phones_own_files_are_never_replaced() {
    let out = tempfile::tempdir().unwrap();
    let home = out.path().join("home");
    fs::create_dir(&home).unwrap();
    fs::write(home.join("phone.toml"), "before").unwrap();
    let aside = export(out.path(), &["home/phone.toml"]);
    assert_eq!(aside, [("home/phone.toml".into(), Why::PathTaken)]);
    assert_eq!(fs::read_to_string(home.join("phone.toml")).unwrap(), "before");
    assert!(Destination::open(&home, true, &home).is_err());
}

#[test]
fn the_index_keeps_what_an_earlier_export_set_aside() {
    let out = tempfile::tempdir().unwrap();
    ["/a", "/b", "/b"].iter().for_each(|key| drop(export(out.path(), &[key])));
    let index = fs::read_to_string(out.path().join(ASIDE).join(INDEX)).unwrap();
    assert_eq!(index.lines().count(), 2);
}

#[test]
fn a_name_that_the_disk_refuses_is_no_failure_and_leaves_nothing() {
    let out = tempfile::tempdir().unwrap();
    let folder = Dir::open_ambient_dir(out.path(), cap_std::ambient_authority()).unwrap();
    let name = "x".repeat(FILE_NAME_BYTES_MAX + 1);
    assert_eq!(replace(&folder, &name, |_| Ok(())).unwrap(), None);
    assert_eq!(fs::read_dir(out.path()).unwrap().count(), 0);
}

#[test]
fn links_are_never_written_through() {
    let (outside, out) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let kept = outside.path().join("kept");
    fs::write(&kept, "before").unwrap();
    std::os::unix::fs::symlink(outside.path(), out.path().join("folder")).unwrap();
    std::os::unix::fs::symlink(&kept, out.path().join("soft")).unwrap();
    fs::hard_link(&kept, out.path().join("hard")).unwrap();
    assert_eq!(export(out.path(), &["folder/kept", "folder/new", "soft", "hard"]).len(), 3);
    assert_eq!(fs::read_to_string(kept).unwrap(), "before");
    assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 1);
}

#[test]
fn a_replaced_file_keeps_its_mode_and_a_new_one_is_private() {
    use std::os::unix::fs::PermissionsExt;
    let out = tempfile::tempdir().unwrap();
    let old = [("private", 0o600), ("shared", 0o640), ("program", 0o755), ("fixed", 0o400)];
    for (name, mode) in old {
        fs::write(out.path().join(name), "old").unwrap();
        fs::set_permissions(out.path().join(name), PermissionsExt::from_mode(mode)).unwrap();
    }
    assert_eq!(export(out.path(), &["private", "shared", "program", "fixed", "a/new"]), []);
    for (name, mode) in old.into_iter().chain([("a", 0o700), ("a/new", 0o600)]) {
        assert_eq!(out.path().join(name).metadata().unwrap().permissions().mode() & 0o777, mode);
    }
}

#[test]
fn a_file_has_no_name_until_it_is_whole() {
    let out = tempfile::tempdir().unwrap();
    let fill = |file: &mut dyn Write| {
        file.write_all(b"half")?;
        assert_eq!(fs::read_dir(out.path()).unwrap().count(), 0);
        Ok(())
    };
    let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
    destination.write(&"a".into(), Ok("a"), FactId::default(), fill).unwrap();
}

#[test]
fn a_value_that_is_gone_is_named_and_the_rest_is_written() {
    let out = tempfile::tempdir().unwrap();
    let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
    let gone = |file: &mut dyn Write| {
        file.write_all(b"half")?;
        Err(Kind::NotFound.because("gone"))
    };
    assert!(!destination.write(&"a".into(), Ok("a"), FactId::default(), gone).unwrap());
    assert!(destination.write(&"b".into(), Ok("b"), FactId::default(), |_| Ok(())).unwrap());
    assert_eq!(destination.unreadable(), ["a"]);
    destination.finish().unwrap();
    assert!(!out.path().join("a").exists() && out.path().join("b").exists());
}

#[test]
fn a_failed_read_leaves_no_file() {
    let out = tempfile::tempdir().unwrap();
    let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
    let failing = |_: &mut dyn Write| Err(Kind::Failed.because("cut"));
    assert!(destination.write(&"a".into(), Ok("a"), FactId::default(), failing).is_err());
    drop(destination);
    assert_eq!(fs::read_dir(out.path()).unwrap().count(), 0);
}

#[test]
fn a_clash_ends_alike_wherever_a_batch_ends() {
    for files_max in 1..12 {
        let out = tempfile::tempdir().unwrap();
        let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
        destination.batch_files_max = files_max;
        for (index, path) in ["a", "a/b", "c/d", "c", "e", "e"].into_iter().enumerate() {
            let fill = |file: &mut dyn Write| Ok(write!(file, "{index}")?);
            let key = index.to_string().as_str().into();
            destination.write(&key, Ok(path), FactId([index as u8; 32]), fill).unwrap();
        }
        let aside = destination.finish().unwrap().entries().unwrap().map(Result::unwrap);
        let paths = ["a", "c/d", "e"].map(String::from).into_iter().chain(aside.map(|it| it.path));
        let values = paths.map(|path| fs::read_to_string(out.path().join(path)).unwrap());
        assert_eq!(String::from_iter(values), "024135", "in batches of {files_max}");
    }
}

#[test]
fn an_export_that_fails_still_gives_the_keys_of_what_it_set_aside() {
    let out = tempfile::tempdir().unwrap();
    let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
    destination.write(&"/a".into(), Ok("/a"), FactId::default(), |_| Ok(())).unwrap();
    drop(destination);
    assert!(fs::read_to_string(out.path().join(ASIDE).join(INDEX)).unwrap().contains("\"/a\""));
}

#[test]
fn an_export_that_fails_leaves_the_files_that_were_whole() {
    let out = tempfile::tempdir().unwrap();
    let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
    destination.write(&"a".into(), Ok("a"), FactId::default(), |_| Ok(())).unwrap();
    drop(destination);
    assert!(out.path().join("a").exists());
}

#[test]
fn both_ways_to_name_a_file_work_and_replace_nothing() {
    for link in [link, file::link_through_proc] {
        let out = tempfile::tempdir().unwrap();
        let folder = Dir::open_ambient_dir(out.path(), cap_std::ambient_authority()).unwrap();
        let [first, second] = ["first", "second"].map(|value| {
            let mut file = unnamed(&folder).unwrap().unwrap();
            file.write_all(value.as_bytes()).unwrap();
            link(&folder, "a", &file).map_err(|error| error.kind())
        });
        assert_eq!((first, second), (Ok(()), Err(ErrorKind::AlreadyExists)));
        assert_eq!(folder.read_to_string("a").unwrap(), "first");
    }
}
