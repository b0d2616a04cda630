//! Where a caller starts among endpoints that serve the same thing.

use reqwest::Url;

/// The place of the first endpoint that ends in `#first`. It takes that mark off every one.
pub fn take_preferred(urls: &mut [Url]) -> Option<usize> {
    let is_marked = |url: &Url| url.fragment() == Some("first");
    let preferred = urls.iter().position(is_marked);
    urls.iter_mut().filter(|url| is_marked(url)).for_each(|url| url.set_fragment(None));
    preferred
}
