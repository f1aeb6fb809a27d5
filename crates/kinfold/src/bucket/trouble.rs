//! What went wrong with a request to the bucket, in words that hold no secret.

use std::error::Error;
use std::time::{Duration, Instant};

use kinfold_core::Miss;
use kinfold_core::limits::HAUL_PAUSE_TENDINGS_MAX;
use object_store::RetryError;
use parking_lot::Mutex;

/// A haul would have tried again by now. So after this long, nothing waits for the request that failed.
const REFUSAL_AGE_MAX: Duration = Duration::from_secs(3 * HAUL_PAUSE_TENDINGS_MAX as u64);

/// The codes by which S3 says that a setting is wrong. Any other failure may pass by itself.
const WRONG_KEY: [&str; 7] = [
    "AccessDenied",
    "ExpiredToken",
    "InvalidAccessKeyId",
    "InvalidSecurity",
    "InvalidToken",
    "InvalidTokenId",
    "SignatureDoesNotMatch",
];
const WRONG_PLACE: [&str; 7] = [
    "AuthorizationHeaderMalformed",
    "IllegalLocationConstraintException",
    "IncorrectEndpoint",
    "InvalidBucketName",
    "InvalidRegion",
    "InvalidRegionName",
    "NoSuchBucket",
];

/// Why a request has failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Trouble {
    /// It may pass by itself.
    #[error("it is out of reach: {0}")]
    Down(String),
    #[error("it does not answer in time")]
    Silent,
    #[error("it begins to give an object, and breaks off before the next byte")]
    Short,
    /// The answer says that a setting is wrong.
    #[error("{0}")]
    Refused(String),
    #[error(
        "it has no marker of this relay's key, so it may be the wrong one. \
         If it is new, run `kinfold relay --mark-bucket` with the same settings"
    )]
    Unmarked,
    #[error(
        "no other relay of this cell uses it yet. All three need the same bucket, so a `folder` must be one that they share"
    )]
    Unshared,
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
                _ if cause.contains("CaUsedAsEndEntity") => Self::Refused(
                    "its own certificate is marked as an authority's. Give it one with `CA:FALSE`"
                        .into(),
                ),
                _ if cause.contains("InvalidContentType") => {
                    Self::Down("it does not speak TLS. If that lasts, check `url`".into())
                }
                _ if is_of_wrong_certificate(&cause) => {
                    Self::Refused(format!("{cause}. Check `url` and `ca_file`"))
                }
                _ if cause.contains("redirect without") => {
                    Self::Refused(format!("{cause}. Check `region`"))
                }
                _ => Self::Down(cause),
            };
        };
        let code = code_of(request);
        let answer = match code {
            "" => format!("it answers {status}"),
            code => format!("it answers {status}, {code:.60}"),
        };
        let check_key = format!("{answer}. Check the access key");
        let check_place = format!("{answer}. Check `url` and `region`, and that the bucket exists");
        match status.as_u16() {
            401 => Self::Refused(check_key),
            _ if WRONG_KEY.contains(&code) => Self::Refused(check_key),
            _ if WRONG_PLACE.contains(&code) => Self::Refused(check_place),
            _ if code == "RequestTimeTooSkewed" => {
                Self::Down(format!("{answer}. Check this machine's clock"))
            }
            300..=399 => Self::Refused(format!(
                "{answer}, and a redirect is not followed. Set `url` and `region` to the server that answers"
            )),
            400..=405 => Self::Down(format!(
                "{answer}. If that lasts, check `url`, `region` and the access key"
            )),
            _ => Self::Down(answer),
        }
    }
}

/// One that is only out of date needs a right clock or a renewal, and no other setting.
fn is_of_wrong_certificate(cause: &str) -> bool {
    let cause = cause.to_lowercase().replace(' ', "");
    cause.contains("certificate") && !cause.contains("expired") && !cause.contains("notvalidyet")
}

pub(super) fn status_of(error: &object_store::Error) -> Option<u16> {
    Some(request_of(error)?.status()?.as_u16())
}

pub(super) fn is_not_implemented(error: &object_store::Error) -> bool {
    let codes = ["InvalidArgument", "InvalidRequest", "NotImplemented", "NotSupported"];
    request_of(error).is_some_and(|request| {
        request.status().is_some_and(|it| it.as_u16() == 501) || codes.contains(&code_of(request))
    })
}

fn code_of(request: &RetryError) -> &str {
    request.body().map_or("", code_in)
}

/// It is empty if the answer is not S3's own, but a gateway's.
pub(super) fn code_in(body: &str) -> &str {
    body.split_once("<Code>").and_then(|it| it.1.split_once('<')).map_or("", |(code, _)| code)
}

fn request_of(error: &object_store::Error) -> Option<&RetryError> {
    causes(error).find_map(|cause| cause.downcast_ref())
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &dyn Error), |it| (*it).source())
}

#[cfg(test)]
mod tests {
    use rustls::CertificateError::{Expired, ExpiredContext, NotValidYetContext, UnknownIssuer};
    use rustls::pki_types::UnixTime;

    use super::*;

    #[test]
    fn a_refusal_outlasts_the_longest_pause_of_the_haul_that_waits() {
        let pause = Duration::from_secs(HAUL_PAUSE_TENDINGS_MAX.into());
        let then = Instant::now() - pause - super::super::TRANSFER_WAIT;
        assert!(Refusal(Mutex::new(Some((Trouble::Versioned, then)))).get().is_some());
    }

    #[test]
    fn a_certificate_that_is_only_out_of_date_is_no_wrong_setting() {
        let time = UnixTime::since_unix_epoch(Duration::ZERO);
        for (why, is_refusal) in [
            (Expired, false),
            (ExpiredContext { time, not_after: time }, false),
            (NotValidYetContext { time, not_before: time }, false),
            (UnknownIssuer, true),
        ] {
            let source = Box::new(rustls::Error::InvalidCertificate(why));
            let trouble = Trouble::from(object_store::Error::Generic { store: "S3", source });
            assert_eq!(matches!(trouble, Trouble::Refused(_)), is_refusal, "{trouble}");
        }
    }
}
