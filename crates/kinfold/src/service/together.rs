//! Lets the questions that wait for a connection share one query.

use parking_lot::Mutex;
use tokio::sync::mpsc::error::SendError;
use tokio::sync::{Semaphore, mpsc, oneshot};

pub struct Together<Q, A> {
    places: Semaphore,
    /// Leads to the one caller that waits for a place. It is closed if none does.
    next: Mutex<mpsc::UnboundedSender<(Q, oneshot::Sender<A>)>>,
}

impl<Q, A> Together<Q, A> {
    /// It runs up to `places` queries at a time.
    pub fn new(places: usize) -> Self {
        Self { places: Semaphore::new(places), next: mpsc::unbounded_channel().0.into() }
    }

    /// Answers `question` by some caller's `query`, which begins after this call and returns an answer for each
    /// question. Returns nothing if that caller gives up.
    pub async fn ask(&self, question: Q, query: impl AsyncFnOnce(Vec<Q>) -> Vec<A>) -> Option<A> {
        let (tell, answer) = oneshot::channel();
        if let Some(mut joined) = self.join((question, tell)) {
            let _place = self.places.acquire().await;
            joined.close();
            let (mut questions, mut tells) = (Vec::new(), Vec::new());
            while let Some((question, tell)) = joined.recv().await {
                questions.push(question);
                tells.push(tell);
            }
            for (tell, answer) in tells.into_iter().zip(query(questions).await) {
                tell.send(answer).ok();
            }
        }
        answer.await.ok()
    }

    /// Adds a question to the next query. Whoever adds the first gets them all.
    fn join(
        &self,
        asked: (Q, oneshot::Sender<A>),
    ) -> Option<mpsc::UnboundedReceiver<(Q, oneshot::Sender<A>)>> {
        let mut next = self.next.lock();
        let SendError(asked) = next.send(asked).err()?;
        let joined;
        (*next, joined) = mpsc::unbounded_channel();
        next.send(asked).ok().map(|()| joined)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    /// The answer is the question, and how many shared its query.
    async fn ask(together: &Together<u8, (u8, usize)>, question: u8) -> Option<(u8, usize)> {
        let query = async |all: Vec<u8>| {
            tokio::task::yield_now().await;
            all.iter().map(|it| (*it, all.len())).collect()
        };
        together.ask(question, query).await
    }

    #[tokio::test]
    async fn questions_that_come_during_a_query_share_the_next() {
        let together = Together::new(1);
        let answers = join_all([1, 2, 3, 4].map(|it| ask(&together, it))).await;
        assert_eq!(answers, [(1, 1), (2, 3), (3, 3), (4, 3)].map(Some));
    }

    #[tokio::test]
    async fn a_caller_that_gives_up_leaves_nobody_waiting() {
        let together = Together::new(1);
        let mut asks = [1, 2, 3].map(|it| Box::pin(ask(&together, it)));
        assert!(asks.iter_mut().all(|it| it.now_or_never().is_none()));
        let [running, waiting, joined] = asks;
        drop((running, waiting));
        assert_eq!((joined.await, ask(&together, 4).await), (None, Some((4, 1))));
    }
}
