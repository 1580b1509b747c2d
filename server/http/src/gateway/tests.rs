//! Tests of a follower that closes its connections without an answer, as one that is stopping does.

use axum::http::{Method, Request, StatusCode};
use axum::response::IntoResponse;

use super::*;

async fn closing_follower(method: Method) -> Follower {
    let gateway = Arc::new(Gateway::new(Box::new(|_, _| Box::pin(async { Ok(UnixStream::pair()?.0) }))));
    let session = FollowerSession::new((Ipv4Addr::LOCALHOST, 0).into(), 0);
    let request = Request::builder().method(method).extension(session).extension(MemoryBudget::new(1 << 20));
    let (mut parts, ()) = request.body(()).unwrap().into_parts();
    Follower::from_request_parts(&mut parts, &gateway).await.ok().unwrap()
}

fn status_of<T>(result: Result<T>) -> StatusCode {
    result.err().unwrap().into_response().status()
}

#[tokio::test]
async fn an_unanswered_read_is_unavailable_and_only_an_unanswered_write_is_unknown() {
    let [unavailable, unknown] =
        ["UNAVAILABLE", "UNKNOWN"].map(|code| ApiError::new(code, "").into_response().status());
    assert_ne!(unavailable, unknown);

    let count = closing_follower(Method::GET).await.send(Command::new("LINK.COUNT")).await;
    assert_eq!(status_of(count), unavailable);
    let batch = closing_follower(Method::POST).await.read(Command::new("READ"), |_| Ok(())).await;
    assert_eq!(status_of(batch), unavailable);
    let query = closing_follower(Method::GET).await.gateway.send(Command::new("TOPOLOGY")).await;
    assert_eq!(status_of(query), unavailable);
    let write = closing_follower(Method::DELETE).await.send(Command::new("OBJ.DEL")).await;
    assert_eq!(status_of(write), unknown);
}

#[tokio::test]
async fn no_request_is_shed_because_other_connections_are_waiting() {
    let gateway = Gateway::new(Box::new(|_, _| Box::pin(std::future::pending())));
    let waiting = (0..2048).map(|_| Box::pin(gateway.send(Command::new("XREAD"))));
    assert!(futures_util::FutureExt::now_or_never(futures_util::future::select_all(waiting)).is_none());
}
