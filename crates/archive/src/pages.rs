//! A checksum for each page, in a layer between SQLite and its files.
//!
//! A row's checksum is of no use if damage to an index keeps a query from coming to the row. So SQLite
//! is told to leave the end of each page alone. This layer fills it in whenever the page is written,
//! to the database or to the write-ahead log, and checks it whenever the page is read.
//!
//! Other programs read both files without this layer, and must find nothing wrong with them.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_int, c_void};
use std::path::Path;
use std::ptr;
use std::sync::LazyLock;

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const LAYER: &CStr = c"tollgate-checksums";
/// SQLite's default.
const PAGE_BYTES: usize = 4096;
/// SQLite's smallest page. Every header that it reads is shorter.
const LEAST_PAGE_BYTES: usize = 512;
/// The first page states this number. An older archive's is 0, which no one flipped bit makes of this.
const TRAILER_BYTES: usize = 24;
const TRAILER_BYTES_AT: usize = 20;
/// A checksum covers its page's number, but this layer is not told that of a page in the write-ahead
/// log. Such a one keeps this number if another program moves it to the database.
const ANY_PAGE: u32 = 0;
const COMPLETE: &str = "the system's layer has every method of the first version";

type Page = [u8; PAGE_BYTES];

/// Opens a database through this layer.
pub fn open(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    let check = |code| match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    };
    static REGISTERED: LazyLock<c_int> = LazyLock::new(register);
    check(*REGISTERED)?;
    let db = Connection::open_with_flags_and_vfs(path, flags, LAYER)?;
    let mut bytes = TRAILER_BYTES as c_int;
    // SAFETY: the connection is open, and this control takes a pointer to one `int`.
    check(unsafe {
        let (control, bytes) = (ffi::SQLITE_FCNTL_RESERVE_BYTES, (&raw mut bytes).cast());
        ffi::sqlite3_file_control(db.handle(), c"main".as_ptr(), control, bytes)
    })?;
    Ok(db)
}

/// The checksum, and two words that cancel it in the write-ahead log's own.
///
/// SQLite has summed a frame before this layer sees it. For each pair of words it does
/// `s += first + t; t += second + s`. So words `a, b` add `a` to `s` and `a + b` to `t`, and the next
/// pair takes that away again. Every trailer thus counts as the zeros that a new page has there.
fn trailer(page: &Page, number: u32) -> [u8; TRAILER_BYTES] {
    let sum = xxh3_64_with_seed(&page[..PAGE_BYTES - TRAILER_BYTES], number.into());
    let (a, b) = (sum as u32, (sum >> 32) as u32);
    let both = a.wrapping_add(b);
    let words = [0, 0, a, b, both.wrapping_add(a).wrapping_neg(), both.wrapping_neg()];
    words.map(u32::to_ne_bytes).as_flattened().try_into().expect("it has six words")
}

fn verdict(page: &Page, number: u32) -> c_int {
    if [number, ANY_PAGE].iter().any(|&number| page.ends_with(&trailer(page, number))) {
        ffi::SQLITE_OK
    } else if number <= 1 && page.starts_with(b"SQLite format") && page[TRAILER_BYTES_AT] == 0 {
        ffi::SQLITE_NOTADB
    } else {
        ffi::SQLITE_CORRUPT
    }
}

/// The system's own layer opens each file, and this takes the place of its table of methods. It lies
/// just after the file, in the same allocation.
#[repr(C)]
struct Methods {
    checking: sqlite3_io_methods,
    plain: sqlite3_io_methods,
    is_log: bool,
}

fn system_layer() -> *mut sqlite3_vfs {
    // SAFETY: a null name asks for the default, which nothing here replaces or unregisters.
    unsafe { ffi::sqlite3_vfs_find(ptr::null()) }
}

fn register() -> c_int {
    // SAFETY: a layer that SQLite has found lives as long as the process.
    let Some(system) = (unsafe { system_layer().as_ref() }).copied() else {
        return ffi::SQLITE_ERROR;
    };
    let file_bytes = (system.szOsFile as usize).next_multiple_of(align_of::<Methods>());
    let layer = Box::leak(Box::new(sqlite3_vfs {
        szOsFile: (file_bytes + size_of::<Methods>()) as c_int,
        pNext: ptr::null_mut(),
        zName: LAYER.as_ptr(),
        xOpen: Some(open_file),
        ..system
    }));
    // SAFETY: it is never freed, and has the data that the system's methods expect of their layer.
    unsafe { ffi::sqlite3_vfs_register(layer, 0) }
}

unsafe extern "C" fn open_file(
    layer: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    // SAFETY: the arguments are SQLite's own. It gives `file` this layer's `szOsFile` bytes, aligned to
    // eight, until it is closed. The system's layer uses none of those that `Methods` takes at the end.
    unsafe {
        let system = system_layer();
        let code = (*system).xOpen.expect(COMPLETE)(system, name, file, flags, granted);
        if code == ffi::SQLITE_OK && flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) != 0
        {
            let plain = *(*file).pMethods;
            let checking = sqlite3_io_methods {
                // The third version would let SQLite map the file, and read around this layer.
                iVersion: plain.iVersion.min(2),
                xRead: Some(read),
                xWrite: Some(write),
                xDeviceCharacteristics: Some(characteristics),
                ..plain
            };
            let offset = (*layer).szOsFile as usize - size_of::<Methods>();
            let methods = file.byte_add(offset).cast::<Methods>();
            methods.write(Methods { checking, plain, is_log: flags & ffi::SQLITE_OPEN_WAL != 0 });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

/// A file that [`open_file`] has given its [`Methods`], for the length of one call from SQLite.
struct File<'a>(*mut sqlite3_file, &'a Methods);

impl File<'_> {
    /// # Safety
    /// SQLite has just called one of the checking methods with `file`.
    unsafe fn new(file: *mut sqlite3_file) -> Self {
        // SAFETY: those methods are reached only through the first field of a `Methods`.
        Self(file, unsafe { &*(*file).pMethods.cast::<Methods>() })
    }

    fn read(&self, bytes: &mut [u8], offset: i64) -> c_int {
        let read = self.1.plain.xRead.expect(COMPLETE);
        // SAFETY: the file is open, and no more is read than `bytes` holds.
        unsafe { read(self.0, bytes.as_mut_ptr().cast(), bytes.len() as c_int, offset) }
    }

    fn write(&self, bytes: &[u8], offset: i64) -> c_int {
        let write = self.1.plain.xWrite.expect(COMPLETE);
        // SAFETY: the file is open, and no more is written than `bytes` holds.
        unsafe { write(self.0, bytes.as_ptr().cast(), bytes.len() as c_int, offset) }
    }

    fn page_number(&self, offset: i64) -> u32 {
        if self.1.is_log { ANY_PAGE } else { (offset / PAGE_BYTES as i64 + 1) as u32 }
    }

    fn read_checked(&self, bytes: &mut [u8], offset: i64) -> c_int {
        let code = self.read(bytes, offset);
        if ![ffi::SQLITE_OK, ffi::SQLITE_IOERR_SHORT_READ].contains(&code) {
            return code;
        }
        match <&Page>::try_from(&*bytes) {
            Ok(page) => verdict(page, self.page_number(offset)),
            // The first page states another size.
            Err(_) if !self.1.is_log && bytes.len() >= LEAST_PAGE_BYTES => ffi::SQLITE_CORRUPT,
            // A header, or a whole frame, which SQLite holds against its own checksum.
            Err(_) => code,
        }
    }

    fn write_sealed(&self, bytes: &[u8], offset: i64) -> c_int {
        let Ok(mut page) = Page::try_from(bytes) else { return self.write(bytes, offset) };
        let trailer = trailer(&page, self.page_number(offset));
        page[PAGE_BYTES - TRAILER_BYTES..].copy_from_slice(&trailer);
        self.write(&page, offset)
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, to: *mut c_void, len: c_int, at: i64) -> c_int {
    // SAFETY: SQLite calls this with an open file, and with `len` bytes that nothing else uses meanwhile.
    // They may never have been written, so they are zeroed before they become a slice.
    unsafe {
        to.cast::<u8>().write_bytes(0, len as usize);
        File::new(file).read_checked(std::slice::from_raw_parts_mut(to.cast(), len as usize), at)
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    from: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite calls this with an open file, and with `len` bytes that do not change meanwhile.
    unsafe {
        File::new(file).write_sealed(std::slice::from_raw_parts(from.cast(), len as usize), at)
    }
}

/// Has SQLite read only whole pages. It would read the middle of a long value straight from the file.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite calls this with an open file.
    let plain = unsafe { File::new(file).1.plain.xDeviceCharacteristics.expect(COMPLETE)(file) };
    plain & !ffi::SQLITE_IOCAP_SUBPAGE_READ
}

#[test]
fn a_value_of_many_pages_is_read_back_from_the_database() {
    let directory = tempfile::tempdir().unwrap();
    let open = || open(&directory.path().join("file"), OpenFlags::default()).unwrap();
    let long = vec![7_u8; 10 * PAGE_BYTES];
    let db = open();
    db.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE proofs (proof)").unwrap();
    db.execute("INSERT INTO proofs VALUES (?)", [&long]).unwrap();
    drop(db);
    assert_eq!(open().query_row("SELECT proof FROM proofs", [], |row| row.get(0)), Ok(long));
}
