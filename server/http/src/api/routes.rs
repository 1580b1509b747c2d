//! The table of the API's routes. Each has an example of the command that it sends, and needs the role which that needs.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use axum::handler::Handler;
use axum::http::Method;
use axum::routing::{MethodRouter, on};
use liana_protocol::resp::Access;

use super::{batch, block, cluster, feed, links, objects, plan, scans};
use crate::gateway::Gateway;

pub struct Route {
    pub path: &'static str,
    pub handler: MethodRouter<Arc<Gateway>>,
    method: Method,
    role: Access,
}

/// Roles are checked before a request is routed, so this uses the matcher that the router uses.
static ROLES: LazyLock<matchit::Router<Vec<(Method, Access)>>> = LazyLock::new(|| {
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    all().into_iter().for_each(|route| paths.entry(route.path).or_default().push((route.method, route.role)));
    let mut roles = matchit::Router::new();
    paths.into_iter().for_each(|(path, methods)| roles.insert(path, methods).expect("no two paths overlap"));
    roles
});

/// The least role that may make the request, if its path is the API's.
pub fn role_of_route(method: &Method, path: &str) -> Option<Access> {
    let method = if method == Method::HEAD { &Method::GET } else { method };
    let route = ROLES.at(path).ok()?.value.iter().find(|(known, _)| known == method);
    // A method that the path does not take reaches no handler, and a reader may be told so.
    Some(route.map_or(Access::Read, |&(_, role)| role))
}

fn route<T: 'static>(
    method: Method,
    path: &'static str,
    example: &str,
    handler: impl Handler<T, Arc<Gateway>>,
) -> Route {
    let filter = method.clone().try_into().expect("the method is a standard one");
    Route { path, handler: on(filter, handler), method, role: Access::needed_for(example) }
}

#[rustfmt::skip]
pub fn all() -> Vec<Route> {
    vec![
        route(Method::POST, "/v1/objects", "OBJ.ADD t d", objects::add),
        route(Method::GET, "/v1/objects/{id}", "OBJ.GET 1", objects::get),
        route(Method::PUT, "/v1/objects/{id}", "OBJ.PUT 1 t d", objects::put),
        route(Method::PATCH, "/v1/objects/{id}", "OBJ.MERGE 1 {}", objects::merge),
        route(Method::DELETE, "/v1/objects/{id}", "OBJ.DEL 1", objects::delete),
        route(Method::PUT, "/v1/objects/{id}/data", "OBJ.UPDATE 1 d", objects::update),
        route(Method::POST, "/v1/objects/{id}/purge", "OBJ.PURGE 1", objects::purge),
        route(Method::GET, "/v1/lists/{id1}/{type}", "LINK.RANGE 1 t 0 1", links::range),
        route(Method::PUT, "/v1/lists/{id1}/{type}", "LINK.REPLACE 1 t 0", links::replace),
        route(Method::DELETE, "/v1/lists/{id1}/{type}", "LINK.CLEAR 1 t", links::clear),
        route(Method::GET, "/v1/lists/{id1}/{type}/count", "LINK.COUNT 1 t", links::count),
        route(Method::GET, "/v1/lists/{id1}/{type}/timerange", "LINK.TIMERANGE 1 t 1 0 1", links::time_range),
        route(Method::GET, "/v1/lists/{id1}/{type}/page", "LINK.PAGE 1 t 1 2 1", links::page),
        route(Method::GET, "/v1/lists/{id1}/{type}/revrange", "LINK.REVRANGE 1 t 0 1", links::reverse_range),
        route(Method::GET, "/v1/lists/{id1}/{type}/revpage", "LINK.REVPAGE 1 t 1 2 1", links::reverse_page),
        route(Method::GET, "/v1/lists/{id1}/{type}/since", "LINK.SINCE 1 t 1 1", links::since),
        route(Method::GET, "/v1/lists/{id1}/{type}/to/{ids}", "LINK.GET 1 t 2", links::get_by_ids),
        route(Method::PUT, "/v1/links/{id1}/{type}/{id2}", "LINK.ADD 1 t 2", links::add),
        route(Method::DELETE, "/v1/links/{id1}/{type}/{id2}", "LINK.DEL 1 t 2", links::delete),
        route(Method::POST, "/v1/links/{id1}/{type}/{id2}/retype", "LINK.RETYPE 1 t 2 u", links::retype),
        route(Method::POST, "/v1/links/{id1}/{type}/{id2}/increment", "LINK.INCR 1 t 2 1", links::increment),
        route(Method::POST, "/v1/read", "READ OBJ 1", batch::read),
        route(Method::POST, "/v1/plan", "PLAN OBJ 1", plan::run),
        route(Method::POST, "/v1/write", "OBJ.DEL 1", block::write),
        route(Method::POST, "/v1/ids", "OBJ.NEWID", objects::new_id),
        route(Method::GET, "/v1/scan/objects/{type}", "OBJ.SCAN t 0", scans::objects),
        route(Method::GET, "/v1/scan/links/{type}", "LINK.SCAN t 0", scans::links),
        route(Method::GET, "/v1/changes", "INFO", feed::shards),
        route(Method::POST, "/v1/changes/read", "XREAD STREAMS changes:0 0", feed::read),
        route(Method::GET, "/v1/changes/{shard}", "XRANGE changes:0 - +", feed::range),
        route(Method::GET, "/v1/changes/{shard}/info", "XINFO STREAM changes:0", feed::info),
        route(Method::GET, "/v1/link-types", "LINK.TYPES", cluster::link_types),
        route(Method::PUT, "/v1/link-types/{type}", "LINK.DEFINE t", cluster::define),
        route(Method::GET, "/v1/topology", "TOPOLOGY", cluster::topology),
        route(Method::GET, "/v1/locate/{id}", "LOCATE 1", cluster::locate),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_route_that_changes_something_needs_more_than_a_reader() {
        for Route { method, path, .. } in all() {
            let expected = match (method.as_str(), path) {
                ("GET", _) | ("POST", "/v1/read" | "/v1/plan" | "/v1/changes/read") => Access::Read,
                ("PUT", "/v1/link-types/{type}") => Access::Admin,
                _ => Access::Write,
            };
            assert_eq!(
                role_of_route(&method, &path.replace(['{', '}'], "")),
                Some(expected),
                "{method} {path}"
            );
        }
    }
}
