//! What went wrong with a request to the bucket, in words that hold no secret.

use std::error::Error;
use std::time::{Duration, Instant};

use kinfold_core::Miss;
use object_store::RetryError;
use parking_lot::Mutex;

/// A haul tries again within seconds. So after this long, nothing waits for the request that failed.
const REFUSAL_AGE_MAX: Duration = Duration::from_secs(120);

/// Why a request has failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Trouble {
    /// It may pass by itself.
    #[error("it is out of reach: {0}")]
    Down(String),
    #[error("it does not answer in time")]
    Silent,
    /// A setting is wrong.
    #[error("{0}")]
    Refused(String),
    #[error(
        "it has no marker of this relay's key, so it may be the wrong one. \
         If it is new, run `kinfold relay --mark-bucket` with the same settings"
    )]
    Unmarked,
    #[error(
        "it keeps deleted objects. Turn its versioning off, or have old versions expire and set `versions_expire`"
    )]
    Versioned,
}

/// How the last request of one kind has failed, if it has.
#[derive(Default)]
pub(super) struct Refusal(Mutex<Option<(Trouble, Instant)>>);

impl Refusal {
    pub fn note(&self, outcome: Result<(), Trouble>) -> Result<(), Miss> {
        *self.0.lock() = outcome.clone().err().map(|trouble| (trouble, Instant::now()));
        Ok(outcome?)
    }

    pub fn get(&self) -> Option<Trouble> {
        let (trouble, since) = self.0.lock().clone()?;
        (since.elapsed() < REFUSAL_AGE_MAX).then_some(trouble)
    }
}

impl From<object_store::Error> for Trouble {
    /// Of a server's answer it keeps only the status and the code. The rest may repeat the request's headers.
    fn from(error: object_store::Error) -> Self {
        let request = request_of(&error);
        let Some((request, status)) = request.zip(request.and_then(RetryError::status)) else {
            let cause = causes(&error).last().map(ToString::to_string).unwrap_or_default();
            return match cause {
                _ if cause.contains("certificate") => {
                    Self::Refused(format!("{cause}. Check `url` and `ca_file`"))
                }
                _ if cause.contains("redirect") => {
                    Self::Refused(format!("{cause}. Check `region`"))
                }
                _ => Self::Down(cause),
            };
        };
        let code = request.body().and_then(|it| it.split_once("<Code>")?.1.split_once('<'));
        let code = code.map(|(code, _)| format!(", {code:.60}")).unwrap_or_default();
        let answer = format!("it answers {status}{code}");
        match status.as_u16() {
            401 | 403 => Self::Refused(format!("{answer}. Check the access key")),
            300..=400 | 404 | 405 => Self::Refused(format!(
                "{answer}. Check `url` and `region`, and that the bucket exists"
            )),
            _ => Self::Down(answer),
        }
    }
}

pub(super) fn is_not_implemented(error: &object_store::Error) -> bool {
    request_of(error)
        .and_then(RetryError::status)
        .is_some_and(|it| [400, 501].contains(&it.as_u16()))
}

fn request_of(error: &object_store::Error) -> Option<&RetryError> {
    causes(error).find_map(|cause| cause.downcast_ref())
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &dyn Error), |it| (*it).source())
}
