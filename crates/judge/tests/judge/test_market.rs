//! A market test market with nothing behind it. The judge cannot tell a made-up claim from a real
//! one until a game reaches a step, and the very first step of a run is easy to prove.

use std::sync::Arc;

use tollgate_client::{Client, Party};
use tollgate_merkle::Tree;
use tollgate_protocol::{
    AnswerNo, AssertionNo, Bisection, ClusterId, Credits, Cut, Dissection, Filing, Fingerprint,
    FloorSpeed, GameParams, Identity, Interval, Lengths, LogTime, Manifest, Move, NodeIndex, Order,
    PartyKey, Root, Salt, Sampling, Step, StepIndex, StepProof, Tariff, Task, Token, Transaction,
};
use tollgate_vm::{
    Depths, Header, Image, Machine, Op, Program, Prover, Ram, Rom, Routine, Segment, link,
    tokens_root,
};

pub const PROMPT: [Token; 100] = [5; 100];
pub const OUTPUT: [Token; 24] = [6; 24];
pub const VOCABULARY: u32 = 32_000;
pub const FORTUNE: Credits = Credits(1 << 46);

pub fn identity(number: u32) -> Identity {
    Identity::from_secret(*blake3::hash(&number.to_le_bytes()).as_bytes())
}

/// A model whose every node only counts, and its program.
pub fn counting_model() -> (Manifest, Program) {
    let count = Routine::new(|code| {
        let counter = code.address(Segment::Cache, 0);
        code.repeat(10_000, || counter.store::<u32>(0, counter.load::<u32>(0).apply(Op::Add, 1)));
    });
    let (program, graph) = link(&[(100, vec![count])]);
    let depths = Depths { program: program.depth(), weights: 0, cache: 0, scratch: 0 };
    let image = Image::new(depths, program.root(), Tree::new(&[], 0, 0).root());
    let floor = FloorSpeed {
        prefill_ns: 10_000,
        decode_ns: 10_000,
        attention_ns: 0,
        steer_ns: 0,
        step_ns: 0,
        move_ns: 0,
    };
    let manifest = Manifest {
        name: "count".into(),
        image,
        graph,
        vocabulary: VOCABULARY,
        context: 1 << 17,
        floor,
        tokenizer: None,
    };
    (manifest, program)
}

pub struct TestMarket {
    cluster: ClusterId,
    operator: Party,
    user: Identity,
    pub manifest: Manifest,
    task: Task,
    /// The intervals of a game in which every pick is of the first segment, the lone step last.
    pub path: Vec<Interval>,
    first_step: Arc<[u8]>,
}

impl TestMarket {
    /// Registers the model and funds the user.
    pub async fn open(client: &Client, operator: &Identity) -> Self {
        client.party(operator.clone()).make_public().await.unwrap();
        Self::open_in_private(client, operator).await
    }

    /// The same, where only admitted keys read all tokens.
    pub async fn open_in_private(client: &Client, operator: &Identity) -> Self {
        let (manifest, program) = counting_model();
        let nothing = Tree::new(&[], 0, 0);
        let (prompt_len, max_tokens) = (PROMPT.len() as u32, OUTPUT.len() as u32);
        let prompt_root = tokens_root(&PROMPT);
        let task = Task {
            prompt_len,
            steering_len: 0,
            prompt_root,
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens,
            salt: Salt::NONE,
        };

        let mut ram = Ram::default();
        ram.set(Segment::Header, &Header::new(&task).to_leaf());
        ram.set(Segment::Prompt, PROMPT.map(u32::to_le_bytes).as_flattened());
        let rom = Rom {
            image: &manifest.image,
            program: &program,
            weights: &[],
            rows: 0,
            past: &(),
            cache_tree: &nothing,
        };
        let first_step =
            Prover { machine: Machine::entering(NodeIndex(0)), ram }.prove(rom, &nothing).into();

        let lengths = Lengths::plain(prompt_len, max_tokens);
        let bisection =
            Bisection::new(&manifest.graph, GameParams::default().arity).fitted_to(lengths);
        let whole = bisection.whole(lengths);
        let first_segment =
            |&at: &Interval| bisection.segment(at, 0).filter(|_| at.lone_step().is_none());
        let path = std::iter::successors(Some(whole), first_segment).collect();

        let (operator, user) = (client.party(operator.clone()), identity(u32::MAX));
        operator.register(manifest.clone()).await.unwrap();
        operator.issue(user.key(), FORTUNE).await.unwrap();
        Self { cluster: client.cluster(), operator, user, manifest, task, path, first_step }
    }

    /// A bonded party that talks through `client`.
    pub async fn party(&self, client: &Client, number: u32) -> Party {
        let party = client.party(identity(number));
        self.fund(party.key()).await;
        party.stake(FORTUNE).await.unwrap();
        party
    }

    pub async fn fund(&self, party: PartyKey) {
        self.operator.issue(party, FORTUNE).await.unwrap();
    }

    /// A claim of [`PROMPT`] and [`OUTPUT`].
    pub fn claim(&self, server: PartyKey, nonce: u64) -> Filing {
        self.claim_on(server, nonce, &PROMPT)
    }

    /// The same with another prompt.
    pub fn claim_on(&self, server: PartyKey, nonce: u64, prompt: &[Token]) -> Filing {
        let (prompt_len, prompt_root) = (prompt.len() as u32, tokens_root(prompt));
        let task = Task { prompt_len, prompt_root, ..self.task.clone() };
        self.claim_of(&self.user, server, nonce, &task, prompt, &OUTPUT)
    }

    pub fn claim_of(
        &self,
        user: &Identity,
        server: PartyKey,
        nonce: u64,
        task: &Task,
        prompt: &[Token],
        output: &[Token],
    ) -> Filing {
        let order = Order {
            nonce: u128::from(nonce).to_le_bytes(),
            server,
            model: self.manifest.root(),
            task: task.clone(),
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(4) },
            expires_at: LogTime(u64::MAX),
            epoch: u64::MAX,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let order = user.sign(self.cluster, order);
        Filing::new(self.cluster, &order, &self.manifest, prompt, output, made_up(nonce, 0))
    }

    /// The move that picks `path[number]`, in an answer's only game. The server makes the even ones.
    pub fn reply(&self, answer: AnswerNo, number: usize) -> Transaction {
        let interval = self.path[number];
        let bisection = Bisection::new(&self.manifest.graph, GameParams::default().arity);
        let cuts =
            bisection.fitted_to(Lengths::of(&self.task, self.task.max_tokens)).cuts(interval);
        let cuts = cuts.filter(|_| interval.lone_step().is_none());
        let fingerprint =
            |cut| Fingerprint(*made_up(answer.0, cut).as_bytes().first_chunk().unwrap());
        let mut fingerprints = Vec::from_iter(cuts.map(fingerprint));
        // If the challenger states the end of the step, it must be true.
        if number % 2 == 1 && number + 2 == self.path.len() {
            let image = &self.manifest.image;
            let root = image.run_step_from(|_, _| true, &self.first_step).unwrap().root;
            let cut = Cut::Step(NodeIndex(0), StepIndex(1));
            fingerprints[0] = Fingerprint::new(image.start_root(&self.task), cut, root);
        }
        let dissection = Dissection::Stated(fingerprints.into());
        let reply_to = AssertionNo(1 + number as u32);
        Transaction::Move(Move { answer, reply_to, segment: 0, dissection })
    }

    /// That of the step at the end of the path. The server loses it.
    pub fn proof(&self, answer: AnswerNo) -> Transaction {
        let assertion = AssertionNo(1 + self.path.len() as u32);
        let Manifest { image, graph, .. } = &self.manifest;
        let first = (NodeIndex(0), StepIndex(0));
        let step = Step::new(*image, graph, image.start_root(&self.task), first);
        let proof = StepProof::new(step, self.first_step.clone()).into();
        Transaction::Prove { answer, assertion, proof }
    }
}

fn made_up(seed: u64, cut: u32) -> Root {
    Root::from(
        *blake3::Hasher::new()
            .update(&seed.to_le_bytes())
            .update(&cut.to_le_bytes())
            .finalize()
            .as_bytes(),
    )
}
