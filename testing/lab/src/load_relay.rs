//! `tollgate-lab load-relay`: makes one replica distant to a surge's clients. The driver starts it.

use std::net::SocketAddr;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    #[arg(long, value_name = "HOST:PORT")]
    to: String,
    #[arg(long, value_name = "DURATION")]
    round_trip: humantime::Duration,
}

pub fn execute(Args { listen, to, round_trip }: Args) -> anyhow::Result<()> {
    tollgate_service::run(
        async move { Ok(tollgate_load::delay(listen, to, round_trip.into()).await?) },
    )
}
