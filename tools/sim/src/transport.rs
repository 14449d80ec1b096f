//! Carries API requests in memory, with the faults of TCP connections.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use reqwest::{Request, Response};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use wakedisk_api::{Transport, TransportError};

use crate::MAX_DELAY_MILLISECONDS;
use crate::api_observer::serve_request;
use crate::faults::Network;
use crate::host::Host;
use crate::world::World;

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(500);

pub struct MemoryTransport {
    pub world: Weak<World>,
    /// The network of the sending host. `None` is an operator, whom no partition affects.
    pub sender: Option<Arc<Network>>,
}

impl std::fmt::Debug for MemoryTransport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("MemoryTransport").finish_non_exhaustive()
    }
}

#[async_trait]
impl Transport for MemoryTransport {
    async fn send_request(&self, request: Request) -> Result<Response, TransportError> {
        let world = self.world.upgrade().expect("the world outlives its tasks");
        let Some(receiver) = request.url().host_str().and_then(|name| world.find_listening_host(name)) else {
            sleep(world.random.draw_duration(1..10)).await;
            return Err(TransportError::NotSent("connection refused".to_owned()));
        };
        let deadline = request.timeout().map(|timeout| Instant::now() + *timeout);
        let (response_sender, response) = oneshot::channel();
        let connection = Connection { world: world.clone(), sender: self.sender.clone(), receiver };
        world.tasks.spawn(connection.exchange_messages(request, deadline, response_sender));
        let response = match deadline {
            Some(deadline) => tokio::time::timeout_at(deadline, response).await.map_err(|_| TransportError::Timeout)?,
            None => response.await,
        };
        response.map_err(|_| TransportError::Connection("connection reset".to_owned()))
    }
}

/// A connection to one process, for one request.
struct Connection {
    world: Arc<World>,
    sender: Option<Arc<Network>>,
    receiver: Arc<Host>,
}

impl Connection {
    /// The request arrives even if its sender has timed out or crashed. The close is a later message, and can be lost.
    async fn exchange_messages(
        self,
        request: Request,
        deadline: Option<Instant>,
        mut response_sender: oneshot::Sender<Response>,
    ) {
        if !self.transmit_message().await {
            return;
        }
        let wait_for_close = async {
            response_sender.closed().await;
            if !self.transmit_message().await {
                std::future::pending().await
            }
        };
        let is_late = deadline.is_some_and(|deadline| Instant::now() > deadline);
        if let Some(response) = serve_request(&self.world, &self.receiver, request, is_late, wait_for_close).await
            && self.transmit_message().await
        {
            drop(response_sender.send(response));
        }
    }

    /// Returns false if the connection is reset instead.
    async fn transmit_message(&self) -> bool {
        let (world, random) = (&self.world, &self.world.random);
        sleep(random.draw_duration(1..10)).await;
        // Most operations must reach a host, but a forced wake fences a live holder only if it cannot reach that one.
        let probability = world.scenario.message_fault_probability * if self.sender.is_some() { 1.0 } else { 0.1 };
        if !world.faults_stopped.is_cancelled() && random.draw_bool(probability) {
            let delay = random.draw_duration(10..MAX_DELAY_MILLISECONDS);
            let is_lost = random.draw_bool(0.5) && world.first_wakes_finished.is_cancelled();
            world.recorder.record_event(if is_lost { "api.message_lost" } else { "api.message_delayed" }, delay);
            world.wait_during_faults(delay).await;
            if is_lost {
                return false;
            }
        }
        while self
            .sender
            .as_ref()
            .is_some_and(|sender| sender.is_partitioned() || self.receiver.network.is_partitioned())
        {
            sleep(RETRANSMISSION_INTERVAL).await;
        }
        true
    }
}
