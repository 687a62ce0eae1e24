//! A mirror's files. One that is not committed is lost with its process.

use std::io::{self, Cursor, Read, Write};

use tollgate_mirror::{Draft, Folder};

use super::Drive;

struct File {
    drive: Drive,
    name: String,
    bytes: Vec<u8>,
}

impl Folder for Drive {
    fn create(&self, name: &str) -> io::Result<Box<dyn Draft>> {
        Ok(Box::new(File { drive: self.clone(), name: name.to_owned(), bytes: vec![] }))
    }

    fn open(&self, name: &str) -> io::Result<Option<Box<dyn Read + Send>>> {
        Ok(self.to_read()?.files.get(name).map(|bytes| Box::new(Cursor::new(bytes.clone())) as _))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.to_write().map(|mut disk| _ = disk.files.remove(name))
    }
}

impl Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Draft for File {
    fn commit(self: Box<Self>) -> io::Result<()> {
        let Self { drive, name, bytes } = *self;
        drive.to_write().map(|mut disk| _ = disk.files.insert(name, bytes))
    }
}
