//! Where a restarted watcher takes up its checks. Losing it costs only the time to check again.
//!
//! A bookmark that is wrong would let lies pass unchecked. So it is sealed with a hash, which also
//! covers all that its numbers depend on, and one whose seal does not fit counts as lost. So does one
//! that names a claim which the judge no longer has under the same number, or a place that its log has lost.
//!
//! It never passes an answer that was given up unchecked, for as long as that may be pending. Another seat may
//! be holding it past its window, and the next life may have a seat to challenge it with.
//!
//! It also hands on the *finds*: claims that a replay showed wrong, and that were being challenged. The next
//! life challenges those with no replay. So a life that has a reason to doubt its replays leaves none.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use crate::{Checked, Progress, Words};
use futures::future::{OptionFuture, join_all};
use tokio::sync::watch;
use tollgate_client::{Client, Landmark};
use tollgate_player_runtime::thread_time;
use tollgate_protocol::{
    AnswerId, AnswerNo, ClusterId, LogTime, PartyKey, Prefix, Root, Transcript,
};
use tollgate_wire::Cursor;

/// A watcher that is restarted every second still gets on.
const SAVE_EVERY: Duration = Duration::from_millis(200);
/// A watcher that is millions of answers behind has megabytes to save. That takes at most one part in so
/// many of the time.
const REST_RATIO: u32 = 20;
/// With more wrong answers than this in play, the bookmark waits at the first that it has no room for.
const MOST_EXCEPTIONS: usize = 4096;
/// The extension of an empty file which says that the bookmark beside it is worth nothing.
const VOID: &str = "void";

/// The file's first line. Releases before there was one wrote the same lines after it.
const HEADER: &str = "tollgate bookmark 1\n";

/// What a bookmark is good for.
#[derive(Clone, Copy)]
pub struct Watch {
    pub cluster: ClusterId,
    /// A restored judge gives the same numbers to other answers.
    pub epoch: u64,
    /// These three say which answers were passed over on purpose.
    pub model: Root,
    pub key: PartyKey,
    pub share: f64,
}

/// The very claim that was found wrong. The id stands for the order, and the root for the answer to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Find {
    id: AnswerId,
    root: Root,
}

impl Find {
    pub fn of(transcript: &Transcript) -> Self {
        Self { id: transcript.id, root: transcript.root }
    }
}

type Finds = BTreeMap<AnswerNo, Find>;

/// Every answer before `frontier` has been dealt with, but for the `exceptions`. So has every one in `checked`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Mark {
    frontier: AnswerNo,
    exceptions: BTreeSet<AnswerNo>,
    checked: Words,
    /// The wrong answers to challenge at once, on either side of the frontier.
    finds: Finds,
    /// The numbers hold for a judge that still has all of these.
    landmarks: BTreeSet<Landmark>,
    /// And the verdicts hold for one that still has this.
    place: Option<Cursor>,
}

pub struct Bookmark {
    file: Option<PathBuf>,
    watch: Watch,
    /// What the last life left, unless the judge has turned out to have lost any of it.
    found: Mutex<Arc<Mark>>,
    /// What has been dealt with out of order, in this life or an earlier one.
    checked: Checked,
    /// Wrong answers that still stand. The judge may not have heard of their challenges yet.
    accused: Mutex<BTreeSet<AnswerNo>>,
    /// What the next life may challenge with no replay.
    finds: Mutex<Finds>,
    /// Held while the file is replaced.
    writing: Mutex<()>,
    /// Who is told of the answers.
    client: OnceLock<Client>,
}

impl Bookmark {
    /// No fault of the disk is an error, since a watcher that did not start would forfeit its games.
    pub fn open(data: Option<&Path>, watch: Watch) -> Self {
        if let Some(data) = data
            && let Err(error) = fs::create_dir_all(data)
        {
            tracing::warn!(%error, "cannot make {}; it keeps no bookmark", data.display());
        }
        let file = data.map(|data| file_in(data, watch.cluster));
        let void = file.as_ref().filter(|it| it.with_extension(VOID).exists());
        if let Some(file) = void {
            let removal = file.exists().then(|| fs::remove_file(file)).transpose();
            if let Err(error) = removal.and_then(|_| fs::remove_file(file.with_extension(VOID))) {
                tracing::warn!(%error, "cannot remove {}; it keeps no bookmark", file.display());
            }
        }
        let saved = file.as_ref().filter(|file| void.is_none() && file.exists());
        let found = saved.and_then(|file| watch.unseal(&fs::read(file).ok()?));
        if let Some(file) = saved.filter(|_| found.is_none()) {
            tracing::warn!(
                file = %file.display(),
                "its bookmark is damaged, or is for another epoch, model, key, share or release; \
                 checking every open answer again"
            );
        }
        let found = found.unwrap_or_default();
        let checked = Checked::from_words(found.checked.clone());
        let finds = Mutex::new(found.finds.clone());
        let found = Mutex::new(Arc::new(found));
        let (accused, writing, client) = Default::default();
        Self { file, watch, found, checked, finds, accused, writing, client }
    }

    /// Whether any weights in `cache` have been made since its file was written. Those may have replaced rotten ones.
    pub fn predates_weights_in(&self, cache: &Path) -> bool {
        let modified = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
        let paths = |folder: &Path| {
            Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()))
                .into_iter()
        };
        let all = paths(cache).flat_map(|path| paths(&path).chain([path]));
        let weights = all.filter(|path| path.extension().is_some_and(|it| it == "weights"));
        weights.filter_map(|path| modified(&path)).max() > self.file.as_deref().and_then(modified)
    }

    /// Forgets what it has found if the judge has lost any of those answers, which a watcher that was
    /// down cannot have noticed. From now on it saves the landmarks of `client`. Says whether it has kept
    /// what it found.
    ///
    /// Finds and saves must wait for this, and checks that have not must begin again if it has kept nothing.
    /// Games need not wait: they only write to the bookmark, and to forget what they have noted meanwhile
    /// costs a replay at most.
    pub async fn hold_to(&self, client: &Client) -> bool {
        let found = self.found();
        let landmarks = join_all(found.landmarks.iter().map(|&it| client.still_has(it)));
        let place = OptionFuture::from(found.place.map(|it| client.still_has_place(it)));
        let (has_landmarks, has_place) = tokio::join!(landmarks, place);
        let is_lost = has_landmarks.contains(&false) || has_place == Some(false);
        if is_lost {
            tracing::warn!(
                "the judge has lost answers that its bookmark had passed, or their verdicts; \
                 checking every open answer again"
            );
            *self.found.lock().expect("no holder panics") = Arc::default();
            self.checked.clear();
            self.finds().clear();
        }
        self.client.get_or_init(|| client.clone());
        !is_lost
    }

    /// Has the next life find no bookmark, whatever this one still saves. A judge that has lost
    /// entries gives their numbers to other answers, even if its epoch is the same.
    pub fn void(data: Option<&Path>, cluster: ClusterId) {
        let Some(file) = data.map(|data| file_in(data, cluster)) else { return };
        // A full disk has no room for the mark, nor for another bookmark.
        if fs::write(file.with_extension(VOID), "").is_err() {
            let _ = fs::remove_file(file);
        }
    }

    /// Whatever is put in this is saved.
    pub fn checked(&self) -> &Checked {
        &self.checked
    }

    /// The answers that earlier lives have left to be challenged, oldest first.
    pub fn earlier_finds(&self) -> Vec<AnswerNo> {
        self.found().finds.keys().copied().collect()
    }

    /// Whether this is the claim that was found wrong under that number, by a replay that is still trusted.
    pub fn has_find(&self, answer: AnswerNo, find: Find) -> bool {
        self.finds().get(&answer) == Some(&find)
    }

    /// The first answer that may not have been dealt with.
    pub fn start(&self) -> AnswerNo {
        let found = self.found();
        found.exceptions.first().copied().unwrap_or(found.frontier)
    }

    /// The first answer that earlier lives had not come to.
    pub fn frontier(&self) -> AnswerNo {
        self.found().frontier
    }

    /// Whether an earlier life has dealt with `answer`.
    fn has_passed(&self, answer: AnswerNo) -> bool {
        let found = self.found();
        answer < found.frontier && !found.exceptions.contains(&answer)
    }

    /// Whether this life is to check `answer`. A lie that an audit has found need not be in the share.
    pub fn selects(&self, answer: AnswerNo, is_in_share: impl FnOnce() -> bool) -> bool {
        let found = self.found();
        found.exceptions.contains(&answer)
            || found.finds.contains_key(&answer)
            || (!self.has_passed(answer) && is_in_share())
    }

    /// Keeps the bookmark from passing `answer`.
    pub fn hold(&self, answer: AnswerNo) {
        self.accused().insert(answer);
    }

    /// Has the next life challenge `answer` at once, if the replay `is_trusted`. That is asked under the
    /// lock, so that no find slips in behind [`forget_finds`](Self::forget_finds).
    pub fn hand_on(&self, answer: AnswerNo, find: Find, is_trusted: impl FnOnce() -> bool) {
        let mut finds = self.finds();
        if is_trusted() {
            finds.insert(answer, find);
        }
    }

    /// Has the next life replay `answer` in its turn, before any challenge.
    pub fn put_back(&self, answer: AnswerNo) {
        self.finds().remove(&answer);
    }

    /// Puts back every find, and says whether there was any. The file has them until it is written again.
    pub fn forget_finds(&self) -> bool {
        !std::mem::take(&mut *self.finds()).is_empty()
    }

    /// Takes the finds that have been put back out of the file. It blocks.
    pub fn erase_forgotten_finds(&self) {
        let Some(file) = &self.file else { return };
        let _writing = self.writing.lock().expect("no holder panics");
        let mark = fs::read(file).ok().and_then(|bytes| self.watch.unseal(&bytes));
        // A full disk has no room for another bookmark.
        if mark.is_none_or(|mark| self.write(file, mark).is_err()) {
            let _ = fs::remove_file(file);
        }
    }

    pub fn holds(&self, answer: AnswerNo) -> bool {
        self.accused().contains(&answer)
    }

    /// How many of the wrong answers that it holds, from `first` on, are not among `challenged`.
    pub fn count_held(&self, first: AnswerNo, challenged: &BTreeSet<AnswerNo>) -> usize {
        self.accused().range(first..).filter(|answer| !challenged.contains(answer)).count()
    }

    /// Lets it pass. Says whether it was held.
    pub fn release(&self, answer: AnswerNo) -> bool {
        self.finds().remove(&answer);
        let was_held = self.accused().remove(&answer);
        if was_held {
            self.checked.insert(answer);
        }
        was_held
    }

    /// Moves the bookmark along behind `progress`, for ever.
    pub async fn follow(
        self: Arc<Self>,
        progress: watch::Receiver<Progress>,
    ) -> anyhow::Result<()> {
        let (mut saved, mut has_warned) = (Mark::clone(&self.found()), false);
        let mut took = Duration::ZERO;
        loop {
            tokio::time::sleep(SAVE_EVERY.max(took * REST_RATIO)).await;
            // In this order, since the watcher drops from the set what its frontier has passed.
            let checked = self.checked.words();
            let frontier = progress.borrow().first_undecided;
            let mut mark = Mark { checked, ..self.mark(frontier) };
            mark.landmarks.extend(self.client.get().into_iter().flat_map(Client::landmarks));
            mark.place = self.client.get().and_then(Client::place).max(self.found().place);
            if mark == saved {
                continue;
            }
            let bookmark = self.clone();
            let save = move || {
                let start = thread_time();
                (bookmark.save(&mark).map(|()| mark), thread_time() - start)
            };
            let result;
            (result, took) = tokio::task::spawn_blocking(save).await?;
            // A watcher that stopped for a full disk would forfeit its games.
            match result {
                Ok(mark) => (saved, has_warned) = (mark, false),
                Err(error) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(%error, "cannot write its bookmark");
                }
                Err(_) => {}
            }
        }
    }

    /// What this life, which has come to `frontier`, and the earlier ones have dealt with in order.
    fn mark(&self, frontier: AnswerNo) -> Mark {
        let furthest = frontier.max(self.found().frontier);
        let mut exceptions = BTreeSet::from_iter(
            self.accused().range(..furthest).take(MOST_EXCEPTIONS + 1).copied(),
        );
        exceptions.extend(self.found().exceptions.range(frontier..));
        let finds = self.finds().iter().take(MOST_EXCEPTIONS).map(|(&no, &it)| (no, it)).collect();
        let frontier = exceptions.iter().nth(MOST_EXCEPTIONS).copied().unwrap_or(furthest);
        exceptions.retain(|&answer| answer < frontier);
        Mark { frontier, exceptions, finds, ..Mark::default() }
    }

    /// A write that is torn or lost leaves an older bookmark or none, so it need not be synced.
    fn save(&self, mark: &Mark) -> std::io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let _writing = self.writing.lock().expect("no holder panics");
        self.write(file, mark.clone())
    }

    /// Saves what a life would that had come to `frontier`.
    #[cfg(test)]
    pub fn save_at(&self, frontier: AnswerNo, landmarks: &[Landmark], place: Cursor) {
        let landmarks = landmarks.iter().copied().collect();
        self.save(&Mark { landmarks, place: Some(place), ..self.mark(frontier) }).unwrap();
    }

    /// Finds may have been put back since `mark` was made.
    fn write(&self, file: &Path, mut mark: Mark) -> std::io::Result<()> {
        mark.finds.retain(|&answer, &mut find| self.has_find(answer, find));
        let draft = file.with_extension("new");
        fs::write(&draft, self.watch.seal(&mark))?;
        fs::rename(draft, file)
    }

    fn found(&self) -> Arc<Mark> {
        self.found.lock().expect("no holder panics").clone()
    }

    fn accused(&self) -> MutexGuard<'_, BTreeSet<AnswerNo>> {
        self.accused.lock().expect("no holder panics")
    }

    fn finds(&self) -> MutexGuard<'_, Finds> {
        self.finds.lock().expect("no holder panics")
    }
}

fn file_in(data: &Path, cluster: ClusterId) -> PathBuf {
    data.join(format!("checked-{cluster:.16}"))
}

impl Watch {
    /// The header, a line with the frontier and the exceptions, one with the landmarks, one with the place and the finds,
    /// one for each word of checked answers, and one with the hash.
    fn seal(&self, mark: &Mark) -> String {
        let numbers = [&mark.frontier].into_iter().chain(&mark.exceptions);
        let mut lines = Vec::from_iter(numbers.map(|answer| answer.0.to_string())).join(" ");
        lines.push('\n');
        lines.extend(mark.landmarks.iter().map(
            |Landmark { answer, window_closes_at, id, root }| {
                format!("{} {} {id} {root:08x};", answer.0, window_closes_at.0)
            },
        ));
        lines.push('\n');
        lines.extend(mark.place.map(|Cursor { index, seal }| format!("{index} {seal:x}")));
        lines.extend(
            mark.finds.iter().map(|(no, Find { id, root })| format!(";{} {id} {root}", no.0)),
        );
        lines.extend(mark.checked.iter().map(|(word, bits)| format!("\n{word} {bits:x}")));
        format!("{HEADER}{lines}\n{}\n", self.hash(&lines))
    }

    fn hash(&self, lines: &str) -> String {
        let Self { cluster, epoch, model, key, share } = self;
        let covered = format!("{cluster} {epoch} {model} {key} {share} {lines}");
        blake3::hash(covered.as_bytes()).to_string()
    }

    fn unseal(&self, bytes: &[u8]) -> Option<Mark> {
        let text = str::from_utf8(bytes).ok()?;
        let text = text.strip_prefix(HEADER).unwrap_or(text);
        let (lines, hash) = text.strip_suffix('\n')?.rsplit_once('\n')?;
        let mut lines = (self.hash(lines) == hash).then(|| lines.split('\n'))?;
        let mut numbers = lines.next()?.split(' ').map(|it| it.parse().ok().map(AnswerNo));
        let word = |line: &str| {
            let (word, bits) = line.split_once(' ')?;
            Some((word.parse().ok()?, u64::from_str_radix(bits, 16).ok()?))
        };
        let landmark = |text: &str| {
            let mut fields = text.split(' ');
            Some(Landmark {
                answer: AnswerNo(fields.next()?.parse().ok()?),
                window_closes_at: LogTime(fields.next()?.parse().ok()?),
                // Earlier releases wrote the whole id and root.
                id: Prefix(u64::from_str_radix(fields.next()?.get(..16)?, 16).ok()?),
                root: u32::from_str_radix(fields.next()?.get(..8)?, 16).ok()?,
            })
        };
        let find = |text: &str| {
            let mut fields = text.split(' ');
            let answer = AnswerNo(fields.next()?.parse().ok()?);
            Some((
                answer,
                Find { id: fields.next()?.parse().ok()?, root: fields.next()?.parse().ok()? },
            ))
        };
        let landmarks = lines.next()?.split_terminator(';').map(landmark).collect::<Option<_>>()?;
        let mut fields = lines.next()?.split(';');
        Some(Mark {
            landmarks,
            place: word(fields.next()?).map(|(index, seal)| Cursor { index, seal }),
            finds: fields.map(find).collect::<Option<_>>()?,
            frontier: numbers.next()??,
            exceptions: numbers.collect::<Option<_>>()?,
            checked: lines.map(word).collect::<Option<_>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn watch(cluster: u8) -> Watch {
        let (model, key) = (Root::from([0; 32]), PartyKey([0; 32]));
        Watch { cluster: ClusterId([cluster; 32]), epoch: 0, model, key, share: 1.0 }
    }

    fn save(bookmark: &Bookmark, frontier: u64) {
        bookmark.save(&bookmark.mark(AnswerNo(frontier))).unwrap();
    }

    fn find() -> Find {
        Find { id: AnswerId([7; 32]), root: Root::from([8; 32]) }
    }

    fn accuse(bookmark: &Bookmark, answer: u64) {
        bookmark.hold(AnswerNo(answer));
        bookmark.hand_on(AnswerNo(answer), find(), || true);
    }

    fn left_of(bookmark: &Bookmark, count: u64) -> Vec<u64> {
        let from = bookmark.start().0;
        (from..count).filter(|&it| !bookmark.has_passed(AnswerNo(it))).collect()
    }

    #[test]
    fn a_restart_takes_up_at_the_first_wrong_answer_that_still_stands() {
        let data = tempfile::tempdir().unwrap();
        let open = |cluster| Bookmark::open(Some(data.path()), watch(cluster));
        let bookmark = open(1);
        bookmark.hold(AnswerNo(5));
        save(&bookmark, 9);
        assert_eq!(open(1).start(), AnswerNo(5));
        bookmark.release(AnswerNo(5));
        save(&bookmark, 9);
        assert_eq!((open(1).start(), open(2).start()), (AnswerNo(9), AnswerNo(0)));
    }

    #[test]
    fn restarts_check_again_only_the_wrong_answers_that_still_stand_however_short_each_life_is() {
        let data = tempfile::tempdir().unwrap();
        let open = || Bookmark::open(Some(data.path()), watch(1));
        let first = open();
        [2, 5, 10].into_iter().for_each(|answer| first.hold(AnswerNo(answer)));
        save(&first, 9);
        assert_eq!(left_of(&open(), 11), [2, 5, 9, 10]);
        // The second life gets no further than the first wrong answer.
        let second = open();
        second.hold(AnswerNo(2));
        save(&second, 3);
        assert_eq!(left_of(&open(), 11), [2, 5, 9, 10]);
        second.release(AnswerNo(2));
        save(&second, 3);
        assert_eq!(left_of(&open(), 11), [5, 9, 10]);
    }

    #[tokio::test]
    async fn what_was_checked_beyond_the_frontier_is_kept_through_restarts_and_under_the_seal() {
        let data = tempfile::tempdir().unwrap();
        let open = || Arc::new(Bookmark::open(Some(data.path()), watch(1)));
        let (_reporter, progress) = watch::channel(Progress::default());
        let expected = Checked::default();
        for life in 0..2 {
            let bookmark = open();
            let [right, fallen, standing] = [7, 70, 700].map(|it| AnswerNo(it + life));
            bookmark.checked().insert(right);
            [fallen, standing].into_iter().for_each(|lie| bookmark.hold(lie));
            bookmark.release(fallen);
            [right, fallen].into_iter().for_each(|answer| expected.insert(answer));
            let is_saved = async {
                while open().checked().words() != expected.words() {
                    tokio::time::sleep(SAVE_EVERY / 10).await;
                }
            };
            tokio::select! {
                result = bookmark.follow(progress.clone()) => panic!("it ended with {result:?}"),
                saved = tokio::time::timeout(Duration::from_secs(60), is_saved) => saved.unwrap(),
            }
        }
        let file = open().file.clone().unwrap();
        let bytes = fs::read(&file).unwrap();
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(watch(1).unseal(&flipped), None);
        }
    }

    #[test]
    fn a_bookmark_from_before_entries_were_lost_skips_nothing_though_the_epoch_is_the_same() {
        let data = tempfile::tempdir().unwrap();
        let open = || Bookmark::open(Some(data.path()), watch(1));
        let bookmark = open();
        Bookmark::void(Some(data.path()), watch(1).cluster);
        save(&bookmark, 9);
        assert_eq!([open().start(), open().start()], [AnswerNo(0); 2]);
        save(&open(), 3);
        assert_eq!(open().start(), AnswerNo(3));
    }

    #[test]
    fn a_bookmark_of_the_release_that_wrote_whole_ids_and_no_header_is_read_in_full() {
        let Watch { cluster, epoch, model, key, share } = watch(1);
        let Find { id, root } = find();
        let lines = format!("9 5\n8 70 {id} {root};\n3 a;5 {id} {root}\n1 f");
        let covered = format!("{cluster} {epoch} {model} {key} {share} {lines}");
        let file = format!("{lines}\n{}\n", blake3::hash(covered.as_bytes()));
        let landmark = Landmark {
            answer: AnswerNo(8),
            window_closes_at: LogTime(70),
            id: id.into(),
            root: 0x0808_0808,
        };
        let expected = Mark {
            frontier: AnswerNo(9),
            exceptions: [AnswerNo(5)].into(),
            checked: [(1, 15)].into(),
            finds: [(AnswerNo(5), find())].into(),
            landmarks: [landmark].into(),
            place: Some(Cursor { index: 3, seal: 10 }),
        };
        assert_eq!(watch(1).unseal(file.as_bytes()).as_ref(), Some(&expected));
        assert_eq!(watch(1).unseal(watch(1).seal(&expected).as_bytes()), Some(expected));
    }

    /// Its games must be played, whatever is wrong with the disk.
    #[test]
    fn a_data_directory_that_cannot_be_made_is_as_good_as_an_empty_one() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let bookmark = Bookmark::open(Some(&file.path().join("data")), watch(1));
        assert_eq!(*bookmark.found(), Mark::default());
    }

    #[test]
    fn a_void_mark_that_cannot_be_removed_stops_no_start_and_lets_no_bookmark_count() {
        let data = tempfile::tempdir().unwrap();
        let open = || Bookmark::open(Some(data.path()), watch(1));
        fs::create_dir(file_in(data.path(), watch(1).cluster).with_extension(VOID)).unwrap();
        save(&open(), 9);
        assert_eq!(*open().found(), Mark::default());
    }

    #[test]
    fn a_restart_checks_a_wrong_answer_that_still_stands_though_it_is_not_in_the_share() {
        let data = tempfile::tempdir().unwrap();
        let open = || Bookmark::open(Some(data.path()), watch(1));
        let bookmark = open();
        bookmark.hold(AnswerNo(5));
        save(&bookmark, 9);
        let selected = [5, 6, 9].map(|answer| open().selects(AnswerNo(answer), || false));
        assert_eq!(selected, [true, false, false]);
    }

    #[test]
    fn finds_on_both_sides_of_the_frontier_are_handed_on_until_a_life_has_dealt_with_them() {
        let data = tempfile::tempdir().unwrap();
        let open = || Bookmark::open(Some(data.path()), watch(1));
        let finds = || Vec::from_iter(open().earlier_finds().iter().map(|answer| answer.0));
        let first = open();
        [2, 5, 20, 30, 40].into_iter().for_each(|answer| accuse(&first, answer));
        first.release(AnswerNo(40));
        save(&first, 9);
        assert_eq!(finds(), [2, 5, 20, 30]);
        assert!(open().selects(AnswerNo(20), || false));
        save(&open(), 0);
        let third = open();
        assert!(third.has_find(AnswerNo(20), find()));
        for other in
            [Find { id: AnswerId([0; 32]), ..find() }, Find { root: watch(1).model, ..find() }]
        {
            assert!(!third.has_find(AnswerNo(20), other));
        }
        third.release(AnswerNo(2));
        third.put_back(AnswerNo(20));
        save(&third, 0);
        assert_eq!(finds(), [5, 30]);
    }

    #[test]
    fn a_lie_that_is_put_back_or_was_found_in_doubt_or_by_no_replay_is_checked_again() {
        let data = tempfile::tempdir().unwrap();
        let open = || Bookmark::open(Some(data.path()), watch(1));
        let bookmark = open();
        [2, 5].into_iter().for_each(|answer| accuse(&bookmark, answer));
        bookmark.put_back(AnswerNo(2));
        [6, 7].into_iter().for_each(|answer| bookmark.hold(AnswerNo(answer)));
        bookmark.hand_on(AnswerNo(6), find(), || false);
        save(&bookmark, 9);
        assert_eq!(open().earlier_finds(), [AnswerNo(5)]);
        assert_eq!(left_of(&open(), 9), [2, 5, 6, 7]);
    }

    #[test]
    fn a_bookmark_knows_when_the_weights_have_been_imported_again() {
        let [data, cache] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let bookmark = Bookmark::open(Some(data.path()), watch(1));
        save(&bookmark, 9);
        fs::create_dir(cache.path().join("model")).unwrap();
        let weights = fs::File::create(cache.path().join("model/1.weights")).unwrap();
        let (now, hour) = (std::time::SystemTime::now(), Duration::from_secs(3600));
        for (made_at, is_newer) in [(now - hour, false), (now + hour, true)] {
            weights.set_modified(made_at).unwrap();
            assert_eq!(bookmark.predates_weights_in(cache.path()), is_newer);
        }
    }

    #[test]
    fn forgotten_finds_leave_the_file_at_once_and_no_save_that_was_under_way_brings_them_back() {
        let data = tempfile::tempdir().unwrap();
        let open = || Bookmark::open(Some(data.path()), watch(1));
        let bookmark = open();
        accuse(&bookmark, 5);
        save(&bookmark, 9);
        let under_way = bookmark.mark(AnswerNo(9));
        assert!(bookmark.forget_finds());
        bookmark.erase_forgotten_finds();
        assert_eq!((open().earlier_finds(), left_of(&open(), 9)), (vec![], vec![5]));
        bookmark.save(&under_way).unwrap();
        assert_eq!(open().earlier_finds(), []);
    }

    #[test]
    fn no_wrong_answer_is_passed_for_want_of_room() {
        let data = tempfile::tempdir().unwrap();
        let open = || Bookmark::open(Some(data.path()), watch(1));
        let (bookmark, lies) = (open(), (0..2 * MOST_EXCEPTIONS as u64).map(|it| AnswerNo(2 * it)));
        lies.clone().for_each(|lie| bookmark.hold(lie));
        save(&bookmark, u64::MAX);
        let bookmark = open();
        assert!(bookmark.has_passed(AnswerNo(1)));
        assert!(lies.into_iter().all(|lie| !bookmark.has_passed(lie)));
    }

    #[test]
    fn a_bookmark_with_any_bit_flipped_or_from_another_epoch_model_or_share_skips_nothing() {
        let (data, watch) = (tempfile::tempdir().unwrap(), watch(1));
        let open = |watch| Bookmark::open(Some(data.path()), watch);
        let bookmark = open(watch);
        accuse(&bookmark, 5);
        save(&bookmark, 12);
        assert_eq!(left_of(&open(watch), 13), [5, 12]);
        for other in [
            Watch { epoch: 1, ..watch },
            Watch { model: Root::from([1; 32]), ..watch },
            Watch { share: 0.5, ..watch },
        ] {
            assert_eq!(*open(other).found(), Mark::default());
        }
        let file = bookmark.file.unwrap();
        let bytes = fs::read(&file).unwrap();
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            fs::write(&file, flipped).unwrap();
            assert_eq!(*open(watch).found(), Mark::default());
        }
    }
}
