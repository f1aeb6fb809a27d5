//! Registering for pushes.

use kinfold::{PeerKey, PushProvider, PushRefusal, PushRelay, PushStatus, PushToken};

use crate::error::Result;
use crate::phone::Phone;

/// Where this phone's pushes go.
#[uniffi::remote(Enum)]
pub enum PushToken {
    /// Apple's device token, as the system hands it to the app.
    Apns { token: Vec<u8> },
    /// Firebase's registration token.
    Fcm { token: String },
    /// A Web Push or UnifiedPush subscription, with its keys in base64url.
    WebPush { endpoint: String, p256dh: String, auth: String },
}

/// A kind of push service.
#[uniffi::remote(Enum)]
pub enum PushProvider {
    Apns,
    Fcm,
    WebPush,
}

/// What has become of this phone's push token.
#[uniffi::remote(Record)]
pub struct PushStatus {
    /// Whose token the phone has, if any.
    pub provider: Option<PushProvider>,
    /// The relays that have answered since the token was last set or removed.
    pub relays: Vec<PushRelay>,
}

/// One relay's answer to the token, or to its removal.
#[uniffi::remote(Record)]
pub struct PushRelay {
    pub key: PeerKey,
    /// Why it does not keep the token.
    pub refusal: Option<PushRefusal>,
}

/// Why a relay does not keep a push token.
#[uniffi::remote(Enum)]
pub enum PushRefusal {
    /// Its operator has not set up that provider.
    NoProvider,
    /// Its operator does not list the endpoint's host.
    UnlistedHost,
    /// The token, its endpoint or its keys cannot be used.
    Malformed,
    /// The provider says that the token is dead. Get a new one from the platform.
    Dead,
    /// It has no room just now. The phone tries again in its next wake.
    NoRoom,
    /// The provider has refused the last push for this token. Get a new one. If that does not help, tell the operator.
    Rejected,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Sets or replaces this phone's push token. Its relays get it in this wake or the next. Call it
    /// at each launch: the same token again costs nothing.
    pub async fn set_push_token(&self, token: PushToken) -> Result<()> {
        Ok(self.0.set_push_token(&token).await?)
    }

    /// Has the relays drop this phone's push token, in this wake or the next.
    pub async fn remove_push_token(&self) -> Result<()> {
        Ok(self.0.remove_push_token().await?)
    }

    /// Which relays have taken the token, and why any has refused it.
    pub async fn push_status(&self) -> Result<PushStatus> {
        Ok(self.0.push_status().await?)
    }
}
