//! A cheater that streams other tokens than it claims, and never passes its receipt on.

use futures::StreamExt;
use futures::future::ready;
use futures::stream::{self, BoxStream};
use std::sync::Arc;
use tollgate_protocol::{Delivery, PlacedOrder, Token};
use tollgate_wire::market::Seller;

use crate::world::{Node, World};

pub struct TwoFaced {
    pub seller: Arc<dyn Seller>,
    pub world: Arc<World>,
}

impl Seller for TwoFaced {
    fn sell(&self, placed: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        let cluster = self.world.scenario.genesis.cluster;
        let mut keys = self.world.scenario.identities(Node::CHEATER);
        keys.retain(|key| key.key() == placed.order.body.server);
        let falsify = move |delivery| match delivery {
            Delivery::Excerpt(mut excerpt) => {
                excerpt.body.tokens[0] ^= 1;
                Some(Delivery::Excerpt(keys[0].sign(cluster, excerpt.body)))
            }
            Delivery::Receipt(_) => None,
            other => Some(other),
        };
        let deliveries = self.seller.sell(placed, prompt).filter_map(move |it| ready(falsify(it)));
        deliveries.chain(stream::pending()).boxed()
    }
}
