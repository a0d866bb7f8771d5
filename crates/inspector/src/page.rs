//! The page's files. They are part of the program, just as they are written.

use axum::{
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};

macro_rules! files {
    ($($name:literal),*) => {
        &[
            ("meridian.js", include_str!("../../../sdk/typescript/bundle/meridian.js")),
            $(($name, include_str!(concat!("../../../inspector/", $name)))),*
        ]
    };
}

const FILES: &[(&str, &str)] = files! {
    "index.html", "style.css", "icon.svg", "main.js", "api.js", "camera.js", "cluster.js", "dots.js",
    "overlay.js", "panels.js", "pick.js", "raster.js", "text.js", "walker.js"
};

/// The page holds a token, so it runs no script but its own. It may dial any server.
const POLICY: &str = "default-src 'self'; connect-src * ws: wss:; frame-ancestors 'none'";

pub fn file(name: &str) -> Response {
    let Some((_, text)) = FILES.iter().find(|(known, _)| *known == name) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let kind = match name.rsplit('.').next() {
        Some("html") => "text/html",
        Some("css") => "text/css",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript",
    };
    ([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)], *text)
        .into_response()
}
