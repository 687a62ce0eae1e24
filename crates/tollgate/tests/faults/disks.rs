//! Disks fill up and rot.

use std::cmp::Reverse;
use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

use rustix::process::{Resource, Rlimit, getrlimit, prlimit, setrlimit};
use tollgate_devnet::Node;
use tollgate_wire::{Addresses, Dial};

use crate::judges::{ALL, Disk, Judges, short_log};
use crate::traffic::Traffic;
use crate::until;

/// Runs the node so that a write past its limit on files fails, as on a full disk, and does not
/// raise a signal.
fn limitable(_: usize, mut node: Node) -> Node {
    node.argv.splice(..0, ["sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh"].map(String::from));
    node
}

/// Leaves room for messages only: every file that matters is already longer than this.
fn fill_disk(judges: &Judges, replica: usize) {
    let limit = Rlimit { current: Some(64 << 10), maximum: None };
    prlimit(Some(judges.pid(replica)), Resource::Fsize, limit).unwrap();
}

/// The third replica's acknowledgement is needed for every commit, so any that it gave without
/// writing would become a receipt that only two disks back. Those two are then wiped.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_disk_stops_its_replica_before_it_acknowledges_anything() {
    let mut judges = Judges::start_with(limitable).await;
    let traffic = Traffic::start(&judges).await;
    for rank in [1, 0] {
        let [mut three @ .., a, b] = judges.by_rank(ALL).await;
        judges.kill(&[a, b]);
        traffic.flows().await;
        three.swap(0, rank);
        let [full, witnesses @ ..] = three;
        fill_disk(&judges, full);
        let words = judges.last_words(full).await;
        assert!(words.contains("the disk is full") && words.contains("make room"), "{words}");

        judges.kill(&witnesses);
        witnesses.into_iter().for_each(|replica| judges.boot(replica, Disk::Empty));
        [full, a, b].into_iter().for_each(|replica| judges.boot(replica, Disk::Intact));
        judges.serving(&ALL).await;
    }
    traffic.audit(&mut judges, &ALL).await;
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// Flips one bit, `eighths` of the way through what has been written of `file`.
fn rot(file: &Path, eighths: usize) -> bool {
    let mut bytes = fs::read(file).unwrap();
    let Some(written) = bytes.iter().rposition(|&byte| byte != 0) else { return false };
    bytes[written * eighths / 8] ^= 0x10;
    fs::write(file, bytes).is_ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_corrupt_log_stops_its_replica_and_emptying_the_disk_mends_it() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let [victim, ..] = judges.by_rank(ALL).await;
    judges.kill(&[victim]);
    for file in files(&judges.data(victim).join("log")) {
        rot(&file, 4);
    }
    judges.boot(victim, Disk::Intact);
    let words = judges.last_words(victim).await;
    assert!(
        words.contains("the disk has failed") && words.contains("aside and keep it"),
        "{words}"
    );
    judges.boot(victim, Disk::Empty);
    traffic.audit(&mut judges, &ALL).await;
}

/// A flipped bit may lie where nothing reads it, or in a tail that is dropped and fetched again. So
/// the replica may carry on, but only with the same state as the others.
async fn rot_largest_files(count: usize, places: &[usize], is_chosen: impl Fn(&Path) -> bool) {
    let mut judges = Judges::start_with(short_log).await;
    let traffic = Traffic::start(&judges).await;
    let [.., victim] = judges.by_rank(ALL).await;
    let checkpoints = || judges.status(victim)?["checkpoints"].as_u64();
    until("a checkpoint", async || (checkpoints()? > 0).then_some(())).await;
    judges.copy_disk(victim);

    let (mut stopped, mut unharmed) = (0, 0);
    let mut all = files(&judges.data(victim));
    // An empty file has no bit to flip, and a restored disk lacks the one that marks its birth.
    all.retain(|file| file.metadata().unwrap().len() > 0);
    all.retain(|file| is_chosen(file.strip_prefix(judges.data(victim)).unwrap()));
    all.sort_by_key(|file| Reverse(file.metadata().unwrap().len()));
    for file in all.into_iter().take(count) {
        for &eighths in places {
            judges.restore_disk(victim);
            if !rot(&file, eighths) {
                continue;
            }
            judges.boot(victim, Disk::Intact);
            let ended = until("the replica to stop or agree", async || {
                let hashes = judges.operate(&["hashes"]);
                assert!(!hashes.as_ref().is_err_and(|why| why.contains("differ")), "{file:?}");
                judges.ended(victim).map(Some).or(hashes.ok().map(|_| None))
            });
            match ended.await {
                Some(status) => {
                    let log = judges.log(victim);
                    let words = log.lines().last().unwrap();
                    assert!(words.contains("the disk has failed"), "{file:?}, {status}: {words}");
                    stopped += 1;
                }
                None => unharmed += 1,
            }
        }
    }
    println!("{stopped} flipped bits stopped the replica, and {unharmed} did no harm");
    judges.boot(victim, Disk::Old);
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_stops_the_replica_or_does_no_harm() {
    rot_largest_files(3, &[4], |_| true).await;
}

/// Each restart fetches a state that the traffic has kept growing. So the files are shared out among new judges.
#[test]
#[ignore = "restarts replicas two hundred times"]
fn a_flipped_bit_in_any_file_stops_the_replica_or_does_no_harm() {
    const SHARES: u64 = 16;
    const AT_ONCE: u64 = 4;
    let share_of = |file: &Path| BuildHasherDefault::<DefaultHasher>::new().hash_one(file) % SHARES;
    std::thread::scope(|scope| {
        for first in 0..AT_ONCE {
            scope.spawn(move || {
                for share in (first..SHARES).step_by(AT_ONCE as usize) {
                    let mut runtime = tokio::runtime::Builder::new_multi_thread();
                    let rotting =
                        rot_largest_files(usize::MAX, &[0, 4, 8], |it| share_of(it) == share);
                    runtime.worker_threads(2).enable_all().build().unwrap().block_on(rotting);
                }
            });
        }
    });
}

/// A store that cannot open a file stops its replica, as if the disk had failed.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_who_fill_every_port_leave_a_quarter_of_a_replicas_files_unused() {
    const FILES: usize = 1024;
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let judges = Judges::start_with(|_, mut node| {
        let script = format!(r#"ulimit -n {FILES} && exec "$0" "$@""#);
        node.argv.splice(..0, ["sh".to_owned(), "-c".to_owned(), script]);
        node
    })
    .await;
    let cluster = judges.cluster();
    let mut lines = vec![];
    for _ in 0..FILES * 5 / 8 {
        lines.push(cluster.dial(0).await);
    }
    let Addresses { parties, peers, http } = &cluster.replicas[0];
    let open_files = || fs::read_dir(format!("/proc/{}/fd", judges.pid(0))).unwrap().count();
    let mut silent = vec![];
    for address in [parties, peers, http].iter().cycle().take(FILES) {
        silent.push(tokio::net::TcpStream::connect(address).await.unwrap());
        let open = open_files();
        assert!(open < FILES * 3 / 4, "{open} of its {FILES} files are open");
    }
}
