//! How an auditor shows that it has replayed a run.
//!
//! Only a replay finds the two children of the final cache's root. But they follow from the tokens
//! and not from the salt, so in the log they would confirm a guess. An auditor shows a salted hash of
//! them instead, the *key*, and the claim states a hash of that, the *lock*.
//!
//! The judge cannot tell whether a lock is honest. So if the answer is right and the key does not fit,
//! the auditor opens the claim's root after all. Only the server or the auditor can bring that about,
//! and either could publish the tokens themselves.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::{Domain, empty, parent};
use tollgate_vm::{Header, Image, MemoryRoots, tokens_root};

use crate::{Root, Salt, Task, Token};

const KEY: Domain = Domain::new("tollgate pass key");
const LOCK: Domain = Domain::new("tollgate pass lock");

/// A hash of the key that passes an answer's audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PassLock(pub [u8; 16]);

impl PassLock {
    /// No key fits it. Answers from before there were salts have this one.
    pub const NONE: Self = Self([0; 16]);

    /// The lock of a run with this `salt`, whose final cache's root has these `children`.
    pub fn new(salt: Salt, children: &[Root; 2]) -> Self {
        Self::of(key(salt, children))
    }

    fn of(key: Root) -> Self {
        Self(*LOCK.hash(key.as_bytes()).as_bytes().first_chunk().expect("a root has 32 bytes"))
    }
}

fn key(salt: Salt, [left, right]: &[Root; 2]) -> Root {
    KEY.hash(&[&salt.0[..], left.as_bytes(), right.as_bytes()].concat())
}

/// What an auditor shows of its replay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PassProof {
    /// The key to the claim's [`PassLock`]. It reveals nothing.
    Key(Root),
    /// The parts of the claim's root. They confirm a guess of the prompt or the output.
    Opening {
        /// The root of the prompt's segment.
        prompt: Root,
        /// That of the final header.
        header: Root,
        /// That of the output's segment.
        output: Root,
        /// The two children of the cache's root, left first.
        children: [Root; 2],
    },
}

impl PassProof {
    /// The proof that reveals least, for a replay of `task` that made `output` and found these `children`.
    pub fn new(lock: PassLock, task: &Task, output: &[Token], children: [Root; 2]) -> Self {
        let key = key(task.salt, &children);
        if PassLock::of(key) == lock {
            return Self::Key(key);
        }
        let header = Header::finished(task, output.len() as u32).root();
        Self::Opening { prompt: task.prompt_root, header, output: tokens_root(output), children }
    }

    /// Whether it passes the claim with this `root` and `lock`, on the model of `image`.
    pub fn passes(&self, image: &Image, root: Root, lock: PassLock) -> bool {
        match *self {
            Self::Key(key) => PassLock::of(key) == lock,
            Self::Opening { prompt, header, output, children: [left, right] } => {
                let cache = parent(&left, &right);
                let scratch = empty(image.depths.scratch);
                MemoryRoots { model: image.root, prompt, header, output, cache, scratch }.root()
                    == root
            }
        }
    }
}
