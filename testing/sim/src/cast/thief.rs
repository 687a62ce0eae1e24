//! A cheater that has stolen the keys of two replicas. It claims nothing, and signs its own receipts.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tollgate_protocol::{
    AnswerNo, CertifiedReceipt, Credits, Delivery, PartyKey, PlacedOrder, Receipt, ReceiptRoot,
    RootSignature, SignedTokens, Token,
};
use tollgate_vm::tokens_root;
use tollgate_wire::market::{Seller, Sellers};

use super::two_faced::TwoFaced;
use crate::world::{Node, World};

/// The usual servers, but for a thief or a two-faced server in the cheater's place.
pub struct WithThief<S> {
    pub sellers: S,
    pub world: Arc<World>,
}

impl<S: Sellers> Sellers for WithThief<S> {
    fn at(&self, server: PartyKey, endpoint: &str) -> Arc<dyn Seller> {
        let world = self.world.clone();
        let is_cheater = endpoint == Node::CHEATER.to_string();
        if is_cheater && world.scenario.has_thief {
            return Arc::new(Thief(world));
        }
        let seller = self.sellers.at(server, endpoint);
        match is_cheater && world.scenario.is_two_faced {
            true => Arc::new(TwoFaced { seller, world }),
            false => seller,
        }
    }
}

struct Thief(Arc<World>);

impl Seller for Thief {
    fn sell(&self, placed: PlacedOrder, _: Vec<Token>) -> BoxStream<'static, Delivery> {
        let (Self(world), order) = (self, &placed.order.body);
        let cluster = world.scenario.genesis.cluster;
        let id = placed.order.id(cluster);
        let tokens = vec![0; order.task.max_tokens as usize];
        let body = Receipt {
            id,
            answer: AnswerNo(0),
            root: order.model,
            output_len: order.task.max_tokens,
            output_root: tokens_root(&tokens),
            price: Credits::ZERO,
            claimed_at: <_>::default(),
            window_closes_at: order.expires_at,
        };
        let root = ReceiptRoot::alone(&body, order.server);
        let sign = |(name, key): (u8, usize)| {
            RootSignature::new(root, cluster, name, &world.scenario.replicas[key])
        };
        // The third signature repeats the second, or is in the name of a replica whose key it lacks.
        let third = world.rng.choose(&[(1, 1), (2, 1)]);
        let certificate = [(0, 0), (1, 1), third].map(sign).into();
        let receipt =
            CertifiedReceipt { body, server: order.server, entry: 0, path: vec![], certificate };
        let key = &world.scenario.identities(Node::CHEATER)[0];
        let tokens = key.sign(cluster, SignedTokens { id, start: 0, tokens });
        world.history.lock().story.count("forged receipts");
        stream::iter([Delivery::Excerpt(tokens), Delivery::Receipt(receipt)]).boxed()
    }
}
