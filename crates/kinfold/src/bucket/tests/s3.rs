//! The client against a small S3 server, which has only get, put, list and the delete of one object.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use super::*;

const GATEWAYS_PAGE: &str = "a gateway's own page";

#[derive(Default)]
struct Server {
    objects: std::collections::BTreeMap<String, String>,
    /// Requests whose first line has this text get this status and code.
    fault: Option<(&'static str, u16, &'static str)>,
    /// Where a redirect points.
    location: String,
    paging: Paging,
    /// Whether it has a deleted object's version.
    keeps_versions: bool,
    /// How long it takes to begin an answer about an object, and a listing of the markers.
    delay: Duration,
    marker_delay: Duration,
    /// The same for a read of the marker itself.
    marker_read_delay: Duration,
    /// How long it takes to read each MiB of a request.
    pace: Duration,
    /// If set, it heeds ranges, and breaks off each answer about an object after so many bytes, or at this offset.
    breaks: Option<(usize, usize)>,
    /// How long it takes for each byte of an object.
    trickle: Duration,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Paging {
    #[default]
    None,
    /// Two keys at a time.
    ByMarker,
    /// It gives the first two again and again.
    Stuck,
    /// The same, each time with a token.
    Circling,
}

impl Server {
    /// With a client that has marked it.
    fn start() -> (Arc<Mutex<Self>>, OpenBucket) {
        let (listener, home) = (TcpListener::bind("127.0.0.1:0").unwrap(), Folder::new());
        let credentials = home.0.path().join("credentials");
        fs::write(&credentials, "AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b").unwrap();
        let options = BucketOptions {
            url: Some(format!("http://{}/b", listener.local_addr().unwrap())),
            credentials_file: Some(credentials),
            ..Default::default()
        };
        // Otherwise the kernel may take many megabytes that the server has yet to read.
        socket2::SockRef::from(&listener).set_recv_buffer_size(128 << 10).unwrap();
        let server = Arc::<Mutex<Self>>::default();
        let served = server.clone();
        std::thread::spawn(move || {
            let _credentials = home;
            listener.incoming().flatten().for_each(|stream| served.lock().serve(&stream))
        });
        let bucket = OpenBucket::new(&options, KEY).unwrap();
        bucket.client.mark_if_new(&[ORIGINAL]).unwrap();
        (server, bucket)
    }

    fn serve(&mut self, mut stream: &TcpStream) {
        let mut reader = BufReader::new(stream);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
        let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        let (mut reader, mut body) = (reader.take(length.unwrap_or(0)), String::new());
        while reader.by_ref().take(1 << 20).read_to_string(&mut body).is_ok_and(|it| it > 0) {
            std::thread::sleep(self.pace);
        }
        let (status, body) = self.answer(&head[0], body);
        let (mut part, mut sent, mut extra) = (0..body.len(), usize::MAX, String::new());
        if let Some((bytes, offset)) = self.breaks
            && let Some(range) = head.iter().find_map(|it| it.strip_prefix("range: bytes="))
        {
            part.start = range.split_once('-').unwrap().0.parse().unwrap();
            sent = bytes.min(offset - part.start);
            extra =
                format!("content-range: bytes {}-{}/{}\r\n", part.start, part.end - 1, part.end);
        }
        if status == 307 {
            extra = format!("location: {}\r\n", self.location);
        }
        let kind = if body == GATEWAYS_PAGE { "text/html" } else { "binary/octet-stream" };
        let answer = format!(
            "HTTP/1.1 {status} \r\ncontent-type: {kind}\r\n{extra}\
             connection: close\r\netag: \"1\"\r\nx-amz-version-id: 1\r\n\
             last-modified: Wed, 01 Jan 2020 00:00:00 GMT\r\ncontent-length: {}\r\n\r\n{}",
            part.len(),
            &body[part.clone()][..sent.min(part.len())]
        );
        if head[0].contains("/objects/") {
            std::thread::sleep(self.delay);
        } else if head[0].contains("markers") && head[0].contains("prefix=") {
            std::thread::sleep(self.marker_delay);
        } else if head[0].contains("/markers/") {
            std::thread::sleep(self.marker_read_delay);
        }
        let slow_bytes = if self.trickle.is_zero() || !head[0].contains("/objects/") {
            0
        } else {
            sent.min(part.len())
        };
        let (quick, slow) = answer.as_bytes().split_at(answer.len() - slow_bytes);
        for piece in [quick].into_iter().chain(slow.chunks(1)) {
            // The client may have given up.
            if stream.write_all(piece).is_err() {
                return;
            }
            std::thread::sleep(if slow.is_empty() { Duration::ZERO } else { self.trickle });
        }
    }

    fn answer(&mut self, request: &str, body: String) -> (u16, String) {
        match self.fault.filter(|(text, ..)| request.contains(text)) {
            Some((_, status, "")) => return (status, GATEWAYS_PAGE.into()),
            Some((_, status, code)) => return (status, format!("<Code>{code}</Code>")),
            None => {}
        }
        let words = Vec::from_iter(request.split(' '));
        // The bucket is named by the path or by the host.
        let target = words[1].strip_prefix("/b").unwrap_or(words[1]);
        let key = target.strip_prefix('/').filter(|it| !it.starts_with('?'));
        let found = match (words[0], key) {
            ("GET", Some(key)) if self.keeps_versions && key.contains("versionId") => Some(body),
            ("PUT", Some(key)) => self.objects.insert(key.into(), body).or(Some(String::new())),
            ("DELETE", Some(key)) => self.objects.remove(key),
            ("GET" | "HEAD", Some(key)) => self.objects.get(key).cloned(),
            ("GET", None) => Some(self.listing(target)),
            _ => return (400, "<Code>NotImplemented</Code>".into()),
        };
        found.map_or((404, String::new()), |it| (200, it))
    }

    fn listing(&self, target: &str) -> String {
        let target = target.replace("%2F", "/");
        let value =
            |name| target.split(['?', '&']).find_map(|it| it.strip_prefix(name)).unwrap_or("");
        let marker = if self.paging == Paging::ByMarker { value("marker=") } else { "" };
        let mut all = self
            .objects
            .iter()
            .filter(|(key, _)| key.starts_with(value("prefix=")) && key.as_str() > marker);
        let count = if self.paging == Paging::None { usize::MAX } else { 2 };
        let rows = all.by_ref().take(count).map(|(key, body)| {
            format!(
                "<Contents><Key>{key}</Key><Size>{}</Size>\
                 <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>",
                body.len()
            )
        });
        let (rows, has_more) = (String::from_iter(rows), all.next().is_some());
        let token = "<NextContinuationToken>1</NextContinuationToken>";
        let token = if has_more && self.paging == Paging::Circling { token } else { "" };
        format!(
            "<ListBucketResult><IsTruncated>{has_more}</IsTruncated>{rows}{token}</ListBucketResult>"
        )
    }

    fn probes(&self) -> usize {
        self.objects.keys().filter(|key| key.contains("/probes/")).count()
    }
}

#[test]
fn only_an_answer_that_names_a_wrong_setting_is_a_refusal() {
    let (server, bucket) = Server::start();
    for (status, code, is_refusal) in [
        (403, "RequestTimeTooSkewed", false),
        (400, "RequestTimeout", false),
        (403, "SomeProvidersDailyCap", false),
        (404, "", false),
        (403, "InvalidAccessKeyId", true),
        (403, "SignatureDoesNotMatch", true),
        (403, "AccessDenied", true),
        (401, "", true),
        (404, "NoSuchBucket", true),
        (400, "AuthorizationHeaderMalformed", true),
        (301, "PermanentRedirect", true),
        (307, "TemporaryRedirect", true),
    ] {
        server.lock().fault = Some(("", status, code));
        let trouble = bucket.client.check().unwrap_err();
        assert_eq!(matches!(trouble, Trouble::Refused(_)), is_refusal, "{trouble}");
    }
}

#[test]
fn a_server_that_deletes_only_one_object_at_a_time_is_used() {
    let (_, bucket) = Server::start();
    for _ in 0..2 {
        put(&bucket.client, ORIGINAL).unwrap();
    }
    assert_eq!(left_by(&bucket.client, ORIGINAL), [].into());
}

#[test]
fn refused_deletes_leave_one_probe_and_only_while_they_last() {
    let (server, bucket) = Server::start();
    server.lock().fault = Some(("DELETE", 403, "AccessDenied"));
    for _ in 0..3 {
        assert_eq!(put(&bucket.client, ORIGINAL), Err(Miss::OutOfReach));
    }
    assert_eq!(server.lock().probes(), 1);
    server.lock().fault = None;
    put(&bucket.client, ORIGINAL).unwrap();
    assert_eq!(server.lock().probes(), 0);
}

#[test]
fn a_passing_error_does_not_show_that_a_bucket_keeps_no_versions() {
    for (code, is_shown) in [("RequestTimeout", false), ("InvalidArgument", true)] {
        let (server, bucket) = Server::start();
        server.lock().fault = Some(("versionId", 400, code));
        assert_eq!(put(&bucket.client, ORIGINAL).is_ok(), is_shown, "{code}");
    }
}

fn read(client: &Client, name: ObjectName, range: Range<usize>) -> Result<Vec<u8>, Miss> {
    let (deliver, delivered) = mpsc::channel();
    client.read(ID, name, range, Box::new(move |it| deliver.send(it).unwrap()));
    delivered.recv().unwrap()
}

/// This server answers every range with the whole object and the status 200.
#[test]
fn a_server_that_knows_no_range_and_refuses_each_head_is_read() {
    let (server, bucket) = Server::start();
    server.lock().fault = Some(("HEAD ", 403, ""));
    let name = put(&bucket.client, ORIGINAL).unwrap();
    server.lock().objects.insert(bucket.client.object_path(ID, name).into(), "bodies".into());
    assert_eq!(read(&bucket.client, name, 2..4), Ok(b"di".into()));
    assert_eq!(read(&bucket.client, name, 4..9), Ok(b"es".into()));
    assert_eq!(read(&bucket.client, name, 6..9), Err(Miss::Lost));
}

#[test]
fn a_read_that_breaks_off_goes_on_until_it_gets_no_further() {
    let (server, bucket) = Server::start();
    let name = put(&bucket.client, ORIGINAL).unwrap();
    server.lock().objects.insert(bucket.client.object_path(ID, name).into(), "bodies".into());
    for (offset, outcome) in [(6, Ok(b"bodies".into())), (2, Err(Miss::Short))] {
        server.lock().breaks = Some((1, offset));
        assert_eq!(read(&bucket.client, name, 0..9), outcome);
    }
}

#[test]
fn an_object_that_cannot_be_read_back_is_not_written_and_leaves_no_copy() {
    let (server, bucket) = Server::start();
    let reads = format!("GET /b/{KEY}/objects/").leak();
    server.lock().fault = Some((reads, 403, "AccessDenied"));
    assert_eq!(put(&bucket.client, ORIGINAL), Err(Miss::OutOfReach));
    assert!(bucket.client.fault().is_some() && bucket.client.list(ID) == Ok(Vec::new()));
}

#[test]
fn a_read_that_fails_speaks_against_its_object_only_if_others_would_work() {
    for (is_alone, status, is_suspect) in [
        (true, 400, true),
        (false, 400, false),
        (true, 503, true),
        (false, 503, false),
        (false, 429, false),
    ] {
        let (server, bucket) = Server::start();
        let name = put(&bucket.client, ORIGINAL).unwrap();
        let failing = if is_alone { hex::encode(name).leak() } else { "/objects/" };
        server.lock().fault = Some((failing, status, ""));
        assert_eq!(read(&bucket.client, name, 0..1), Err(Miss::OutOfReach));
        assert_eq!(bucket.client.probe(ID).is_ok(), is_suspect, "{failing}: {status}");
    }
}

#[test]
fn neither_a_gateways_page_nor_a_folders_key_hides_the_marker() {
    let (server, bucket) = Server::start();
    let restarted = || OpenBucket::new(&bucket.client.shared.options, KEY).unwrap();
    server.lock().fault = Some(("", 200, "Maintenance"));
    assert!(matches!(restarted().client.check(), Err(Trouble::Down(_))));
    server.lock().fault = None;
    server.lock().objects.insert(format!("{KEY}/markers/zz/"), String::new());
    assert_eq!(restarted().client.check(), Ok(()));
}

#[test]
fn a_gateways_page_is_not_taken_for_an_objects_bytes() {
    let (server, bucket) = Server::start();
    let name = put(&bucket.client, ORIGINAL).unwrap();
    server.lock().fault = Some(("/objects/", 200, ""));
    assert_eq!(read(&bucket.client, name, 0..1), Err(Miss::OutOfReach));
}

#[test]
fn only_the_buckets_own_404_shows_a_loss() {
    let ((server, bucket), (other, elsewhere)) = (Server::start(), Server::start());
    let name = put(&bucket.client, ORIGINAL).unwrap();
    server.lock().location =
        format!("{}/gone", elsewhere.client.shared.options.url.as_ref().unwrap());
    other.lock().fault = Some(("", 404, "NoSuchKey"));
    for (status, code, miss) in [
        (404, "NoSuchKey", Miss::Lost),
        (307, "TemporaryRedirect", Miss::OutOfReach),
        (404, "NoSuchBucket", Miss::OutOfReach),
        (404, "", Miss::OutOfReach),
    ] {
        server.lock().fault = Some(("/objects/", status, code));
        assert_eq!(read(&bucket.client, name, 0..1), Err(miss), "{status} {code}");
    }
    assert_eq!(bucket.client.probe(ID), Ok(()), "no second copy would ever be asked for");
}

#[test]
fn a_put_that_runs_out_of_time_doubles_that_of_the_next() {
    let (server, bucket) = Server::start();
    let (client, wait, _hung) = (&bucket.client, Duration::from_millis(1), server.lock());
    *client.shared.put_wait.lock() = wait;
    let put = client.shared.runtime.block_on(client.put_patiently(&client.path("any"), vec![1]));
    assert_eq!((put, *client.shared.put_wait.lock()), (Err(Trouble::Silent), 2 * wait));
}

#[test]
fn a_listing_goes_on_by_marker_and_one_that_cannot_is_not_taken_for_whole() {
    let (server, bucket) = Server::start();
    let names = BTreeSet::from_iter((0..5).map(|_| put(&bucket.client, ORIGINAL).unwrap()));
    server.lock().paging = Paging::ByMarker;
    assert_eq!(bucket.client.list(ID), Ok(Vec::from_iter(names)));
    server.lock().paging = Paging::Stuck;
    assert_eq!(bucket.client.list(ID), Err(Miss::OutOfReach));
}

#[test]
fn an_object_that_is_slow_to_begin_is_not_blamed_and_is_then_waited_for() {
    let (server, bucket) = Server::start();
    let name = put(&bucket.client, ORIGINAL).unwrap();
    server.lock().delay = ANSWER_WAIT + Duration::from_millis(500);
    assert_eq!(read(&bucket.client, name, 0..1), Err(Miss::OutOfReach));
    assert_eq!(read(&bucket.client, name, 0..1), Ok(vec![1]));
}

#[test]
fn an_object_that_is_late_again_does_not_put_the_bucket_down() {
    let (server, OpenBucket { client, .. }) = &Server::start();
    let name = put(client, ORIGINAL).unwrap();
    client.shared.slow.lock().insert(client.object_path(ID, name));
    let _hung = server.lock();
    assert_eq!((read(client, name, 0..1), client.is_up()), (Err(Miss::OutOfReach), true));
}

#[test]
fn an_object_waits_to_be_deleted_while_versioning_is_on() {
    let (server, OpenBucket { client, .. }) = &Server::start();
    let name = put(client, ORIGINAL).unwrap();
    let delete = |keeps_versions| {
        server.lock().keeps_versions = keeps_versions;
        // A minute passes.
        *client.shared.keeps_versions.blocking_lock() = None;
        (client.delete(ID, &[name]).is_ok(), client.fault(), client.list(ID).unwrap())
    };
    assert_eq!(delete(true), (false, Some(Trouble::Versioned), vec![name]));
    assert_eq!(delete(false), (true, None, Vec::new()));
}

#[test]
fn an_object_waits_to_be_deleted_while_no_probe_shows_that_versioning_is_off() {
    let (server, OpenBucket { client, .. }) = &Server::start();
    let name = put(client, ORIGINAL).unwrap();
    *client.shared.keeps_versions.blocking_lock() = None;
    server.lock().keeps_versions = true;
    server.lock().fault = Some(("PUT", 503, "SlowDown"));
    assert!(client.delete(ID, &[name]).is_err() && client.fault().is_some());
    assert_eq!(client.list(ID).unwrap(), [name]);
}

#[test]
fn a_search_for_the_marker_that_was_late_once_waits_longer() {
    let (server, marked) = Server::start();
    server.lock().marker_delay = ANSWER_WAIT + Duration::from_millis(100);
    let restarted = OpenBucket::new(&marked.client.shared.options, KEY).unwrap();
    assert_eq!(restarted.client.check().or_else(|_| restarted.client.check()), Ok(()));
}

#[test]
fn a_bucket_that_begins_every_answer_late_comes_up_and_is_then_waited_for() {
    let (server, OpenBucket { client, .. }) = &Server::start();
    let name = put(client, ORIGINAL).unwrap();
    let late = ANSWER_WAIT + Duration::from_millis(100);
    let mut slow = server.lock();
    (slow.delay, slow.marker_read_delay) = (late, late);
    drop(slow);
    assert_eq!(client.check().or_else(|_| client.check()), Ok(()));
    assert_eq!(read(client, name, 0..1), Ok(vec![1]));
}

#[test]
fn a_put_counts_though_its_object_is_slow_to_begin() {
    let (server, OpenBucket { client, .. }) = &Server::start();
    server.lock().delay = ANSWER_WAIT + Duration::from_millis(100);
    assert!(put(client, ORIGINAL).is_ok() && client.is_up());
}

/// The resolver is the test's own, and its last answer serves all requests.
#[test]
fn a_bucket_that_its_host_names_is_used_behind_a_dead_name_server() {
    let (_, marked) = Server::start();
    let options = marked.client.shared.options.clone();
    let port = reqwest::Url::parse(options.url.as_ref().unwrap()).unwrap().port().unwrap();
    let resolve = |_: &str| {
        std::thread::sleep(ANSWER_WAIT + Duration::from_millis(500));
        Ok(vec![([127, 0, 0, 1], 0).into()])
    };
    names::begin("b.localhost:0".into(), resolve).unwrap();
    let options = BucketOptions { url: Some(format!("http://b.localhost:{port}")), ..options };
    let OpenBucket { client, .. } = &OpenBucket::new(&options, KEY).unwrap();
    client.await_name();
    let (_never, dead) = mpsc::channel();
    names::begin("b.localhost:0".into(), move |_| dead.recv().map_err(std::io::Error::other))
        .unwrap();
    assert_eq!(client.check(), Ok(()));
    let name = put(client, ORIGINAL).unwrap();
    assert_eq!(marked.client.list(ID), Ok(vec![name]));
}

/// A put that keeps moving, but needs four times as long as it may stand still.
fn put_on_a_slow_path(mebibytes: u32) {
    let ((server, bucket), wait) = (Server::start(), Duration::from_millis(500));
    let Client { shared, .. } = &bucket.client;
    (server.lock().pace, *shared.put_wait.lock()) = (4 * wait / mebibytes, wait);
    let (path, bytes) = (bucket.client.path("large"), vec![b'a'; (mebibytes as usize) << 20]);
    let put = shared.runtime.block_on(bucket.client.put_patiently(&path, bytes.clone()));
    assert_eq!(put, Ok(()), "a put that was moving has failed");
    assert!(server.lock().objects[path.as_ref()].as_bytes() == bytes);
}

#[test]
fn a_put_fails_only_when_it_makes_no_progress() {
    put_on_a_slow_path(16);
}

#[test]
#[should_panic(expected = "a put that was moving has failed")]
fn known_issue_a_put_that_buffers_take_whole_is_seen_to_move() {
    put_on_a_slow_path(1);
}

#[test]
fn a_listing_that_goes_round_in_a_circle_fails() {
    let (server, bucket) = Server::start();
    (0..3).for_each(|_| _ = put(&bucket.client, ORIGINAL).unwrap());
    server.lock().paging = Paging::Circling;
    assert_eq!(bucket.client.list(ID), Err(Miss::OutOfReach));
}

#[test]
fn an_answer_that_is_longer_than_any_object_is_not_taken() {
    let (server, bucket) = Server::start();
    let name = put(&bucket.client, ORIGINAL).unwrap();
    for (more, outcome) in [(0, Ok(b"a".into())), (1, Err(Miss::OutOfReach))] {
        let whole = "a".repeat(OBJECT_BYTES_MAX + more);
        server.lock().objects.insert(bucket.client.object_path(ID, name).into(), whole);
        assert_eq!(read(&bucket.client, name, 0..1), outcome);
    }
}

const SLOW_BYTES: usize = 600;

/// Begins a read of an object that would take a minute. Its reader waits for as long as `held` lasts.
fn read_on_a_slow_path(
    (server, bucket): &(Arc<Mutex<Server>>, OpenBucket),
    first_bytes: usize,
    held: &Arc<()>,
) -> mpsc::Receiver<Result<Vec<u8>, Miss>> {
    let name = put(&bucket.client, ORIGINAL).unwrap();
    let server = &mut *server.lock();
    server.objects.insert(bucket.client.object_path(ID, name).into(), "a".repeat(SLOW_BYTES));
    (server.breaks, server.trickle) = (Some((SLOW_BYTES, SLOW_BYTES)), Duration::from_millis(100));
    let ((deliver, delivered), held) = (mpsc::channel(), Arc::downgrade(held));
    let reader = Reader { first_bytes, is_waiting: Box::new(move || held.strong_count() > 0) };
    let deliver = Box::new(move |it| deliver.send(it).unwrap());
    bucket.client.read_for(reader, ID, name, 0..SLOW_BYTES, deliver);
    delivered
}

#[test]
fn a_slow_read_hands_over_its_first_bytes() {
    let (both, held) = (Server::start(), Arc::new(()));
    let bytes = read_on_a_slow_path(&both, 40, &held).recv().unwrap().unwrap();
    assert!((40..SLOW_BYTES).contains(&bytes.len()), "{} bytes", bytes.len());
}

#[test]
fn a_read_ends_once_its_reader_has_gone() {
    let both = Server::start();
    let delivered = read_on_a_slow_path(&both, SLOW_BYTES, &Arc::new(()));
    assert!(delivered.recv().unwrap().unwrap().len() < SLOW_BYTES);
}

#[test]
fn a_read_that_crawls_leaves_the_path_until_it_has_a_place() {
    let (both @ (server, bucket), held) = (&Server::start(), Arc::new(()));
    let places = bucket.client.shared.crawling.try_acquire_many(reads::CRAWLING_READS_MAX as u32);
    let delivered = read_on_a_slow_path(both, SLOW_BYTES, &held);
    // The server is locked for as long as it answers.
    while !server.is_locked() {
        std::thread::sleep(Duration::from_millis(10));
    }
    server.lock().trickle = Duration::ZERO;
    assert!(delivered.recv_timeout(Duration::from_secs(1)).is_err(), "it has kept the path");
    drop(places);
    assert_eq!(delivered.recv().unwrap(), Ok(vec![b'a'; SLOW_BYTES]));
}
