//! A game, in words for someone who has never seen one.

use std::fmt::{self, Display, Formatter};

use tollgate_adversary::Edit;
use tollgate_adversary::{Checks, Chronicle, Round};
use tollgate_evidence::Legend;
use tollgate_model::Shape;
use tollgate_protocol::{Bisection, By, Interval, Lengths, NodeIndex, Side};
use tollgate_vm::describe_step;

pub struct Commentary<'a> {
    pub shape: &'a Shape,
    pub legend: Legend,
    pub bisection: Bisection<'a>,
    pub lengths: Lengths,
    /// The claimed output.
    pub text: &'a str,
    /// The server's lie, if it is the one who lies.
    pub edit: Option<Edit>,
    pub game: &'a Chronicle,
    pub checks: Checks,
}

impl Display for Commentary<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.opening(f)?;
        let mut is_in_vm = false;
        for (number, round) in (1..).zip(&self.game.rounds) {
            if let Interval::Steps { node, end, .. } = round.interval
                && !std::mem::replace(&mut is_in_vm, true)
            {
                self.hand_over(f, node, end.0)?;
            }
            self.round(f, number, round)?;
        }
        self.verdict(f)
    }
}

impl Commentary<'_> {
    fn opening(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Lengths { prompt, output, .. } = self.lengths;
        writeln!(f, "A server answers a prompt of {prompt} tokens with {output}: {:?}", self.text)?;
        writeln!(f, "It gives the judge a hash (a \"root\") of its memory at the end of the run.")?;
        match self.edit {
            Some(edit) => writeln!(
                f,
                "It has cheated: it corrupted one value in {}.\n\
                 A challenger runs the model too, and gets another root. It does not know why.",
                self.shape.node(edit.node)
            )?,
            None => writeln!(f, "The answer is right, but a challenger says that it is not.")?,
        }
        let (positions, each) = (self.lengths.positions(), self.shape.nodes_per_position());
        writeln!(
            f,
            "\nThe judge cannot run the model, so the two must find one instruction to disagree on.\n\
             The run has {positions} positions, one for each token read, of {each} operations (\"nodes\") each.\n\
             In each round one side cuts what is in dispute into segments, and states a fingerprint of its\n\
             root at every cut. The other picks the first segment whose end it rejects, and cuts that in turn.\n"
        )
    }

    fn hand_over(&self, f: &mut Formatter<'_>, node: NodeIndex, steps: u32) -> fmt::Result {
        writeln!(
            f,
            "\nThey agree on the memory before one node and not after it: {}.\n\
             That node is also a program for a small machine, which takes at most {steps} steps.\n",
            self.shape.node(node)
        )
    }

    fn round(&self, f: &mut Formatter<'_>, number: usize, round: &Round) -> fmt::Result {
        let whole = self.legend.span(round.interval);
        let segments = round.fingerprints.len() + 1;
        let side = round.side;
        let other = if side == Side::Server { Side::Challenger } else { Side::Server };
        writeln!(f, "Round {number:<2}  The {side} cuts {whole} into {segments}.")?;
        let pick =
            round.segment.and_then(|n| Some((n + 1, self.bisection.segment(round.interval, n)?)));
        match pick {
            Some((nth, Interval::Steps { node, .. }))
                if matches!(round.interval, Interval::Nodes { .. }) =>
            {
                let name = self.shape.node(node).kind.name();
                writeln!(f, "          The {other} picks segment {nth}: the node \"{name}\".")
            }
            Some((nth, part)) => {
                writeln!(
                    f,
                    "          The {other} picks segment {nth}: {}.",
                    self.legend.span(part)
                )
            }
            None => writeln!(f, "          The {other} does not pick."),
        }
    }

    fn verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let Some(proof) = &self.game.proof {
            writeln!(
                f,
                "\nOne step is left. The challenger sends the {} bytes of the machine that it touches,\n\
                 with their Merkle paths, and the judge runs it:\n\n    {}\n",
                proof.len(),
                describe_step(proof)
            )?;
        }
        let outcome = match (self.game.verdict.winner, self.game.verdict.by) {
            (Side::Challenger, By::Step) => "The result bears the challenger out.",
            (Side::Server, By::Step) => "The result bears the server out.",
            (Side::Challenger, _) => "The server has missed its deadline.",
            (Side::Server, _) => "The challenger has missed its deadline.",
        };
        let consequence = match self.game.verdict.winner {
            Side::Challenger => "The challenger wins: the answer is overturned and refunded.",
            Side::Server => {
                "The server wins: the answer stands, and the challenger loses its bond."
            }
        };
        let (rounds, bound) = (self.game.rounds.len(), self.bisection.round_bound(self.lengths));
        let Checks { largest_bytes, slowest } = self.checks;
        writeln!(f, "{outcome}\n{consequence}\n")?;
        write!(
            f,
            "{rounds} rounds, of at most {bound}. No check took the judge more than \
             {largest_bytes} bytes or {} µs.",
            slowest.as_micros()
        )
    }
}
