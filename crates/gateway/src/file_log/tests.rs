use std::fs;

use super::*;

fn contents(folder: &Path) -> BTreeMap<std::path::PathBuf, Vec<u8>> {
    let paths = folder.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[tokio::test]
async fn a_log_stays_short_and_gives_up_exactly_its_unremoved_files_once_its_process_has_died() {
    let cache = tempfile::tempdir().unwrap();
    let folder = cache.path().join("folder");
    let log = FileLog::new(Logs::of(&folder, "log"), 1024);
    let path = |number: u8| folder.join(number.to_string());
    let mut expected = BTreeMap::<_, Vec<u8>>::new();
    for step in 5..100 {
        for number in [0, step - 1, step] {
            let bytes = expected.entry(path(number)).or_default();
            log.write(&path(number), [(bytes.len() as u32, vec![step])]);
            bytes.push(step);
        }
        assert_eq!(log.remove(&path(step - 4)), expected.remove(&path(step - 4)).is_some());
        log.flush().await.unwrap();
        assert!(log.logs().segments().len() <= 4);
    }
    log.logs().recover().unwrap();
    assert_eq!(contents(&folder), BTreeMap::new());

    crate::disk::power::cut(cache.path());
    log.logs().recover().unwrap();
    crate::disk::power::cut(cache.path());
    assert_eq!(contents(&folder), expected);
    assert!(log.logs().segments().is_empty());
}

#[tokio::test]
async fn damage_to_one_copy_loses_nothing_and_to_both_only_the_records_that_it_strikes() {
    let cache = tempfile::tempdir().unwrap();
    let folder = cache.path().join("folder");
    let log = FileLog::new(Logs::of(&folder, "log"), 1024);
    ["a", "b", "c"].iter().for_each(|name| log.write(&folder.join(name), []));
    log.flush().await.unwrap();
    let segment = log.logs().segments().remove(0);
    let bytes = fs::read(&segment).unwrap();
    let copies = [segment.clone(), segment.with_extension("twin")];
    let files_in = |first: &[u8], second: &[u8]| {
        fs::write(&copies[0], first).unwrap();
        fs::write(&copies[1], second).unwrap();
        log.logs().files().unwrap().len()
    };
    for at in 0..bytes.len() {
        let flipped = [&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat();
        for (damaged, files_left) in [(&flipped[..], 2), (&bytes[..at], 3 * at / bytes.len())] {
            assert_eq!(files_in(damaged, &bytes), 3);
            assert_eq!(files_in(&bytes, damaged), 3);
            assert_eq!(files_in(damaged, damaged), files_left);
        }
    }
    for lost in &copies {
        files_in(&bytes, &bytes);
        fs::remove_file(lost).unwrap();
        assert_eq!(log.logs().files().unwrap().len(), 3);
    }
}

#[tokio::test]
async fn what_a_failing_disk_missed_is_written_once_it_works_and_an_idle_log_is_empty() {
    let cache = tempfile::tempdir().unwrap();
    let folder = cache.path().join("folder");
    let log = FileLog::new(Logs::of(&folder, "log"), 1024);
    let [first, second] = ["a", "b"].map(|name| folder.join(name));
    fs::write(cache.path().join("folder.log"), "in the way").unwrap();
    log.write(&first, []);
    assert!(log.flush().await.is_err());
    fs::remove_file(cache.path().join("folder.log")).unwrap();
    log.write(&second, []);
    log.flush().await.unwrap();
    assert_eq!(log.logs().files().unwrap(), [(first.clone(), true), (second.clone(), true)]);

    assert!(log.remove(&first) && log.remove(&second));
    log.flush().await.unwrap();
    assert!(log.logs().segments().iter().all(|it| it.metadata().unwrap().len() == 0));
}
