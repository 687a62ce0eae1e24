//! Reading JSON from a replica or the explorer.

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, ToSocketAddrs};

/// In HTTP/1.0 a body is never chunked, and ends with the connection.
pub async fn get<T: DeserializeOwned>(address: impl ToSocketAddrs, path: &str) -> Result<T> {
    let (mut stream, mut response) = (TcpStream::connect(address).await?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
    stream.read_to_string(&mut response).await?;
    Ok(serde_json::from_str(response.split_once("\r\n\r\n").context("no body")?.1)?)
}
