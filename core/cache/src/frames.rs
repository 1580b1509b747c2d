//! Equal pieces of memory, called *frames*, that are cut from huge pages.
//!
//! With small pages, a hit waits as long for the page tables as for its entry. The allocator cannot supply huge pages
//! that last, because it splits one whenever it returns any part of it to the system.

use std::collections::BTreeSet;

use memmap2::MmapMut;

pub const HUGE_PAGE: usize = 2 << 20;

/// A frame's offset in all the pages taken together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Frame(usize);

pub struct Frames {
    size: usize,
    pages: Vec<MmapMut>,
    free: BTreeSet<Frame>,
}

impl Frames {
    pub fn new(size: usize) -> Frames {
        Frames { size, pages: Vec::new(), free: BTreeSet::new() }
    }

    /// Takes the lowest free frame, so that the last page tends to empty. Returns `None` if no more can be mapped.
    pub fn take(&mut self) -> Option<Frame> {
        if self.free.is_empty() {
            debug_assert!(HUGE_PAGE.is_multiple_of(self.size), "frames fill their pages");
            let first = self.bytes();
            self.pages.push(map_page()?);
            self.free.extend((first..first + HUGE_PAGE).step_by(self.size).map(Frame));
        }
        self.free.pop_first()
    }

    pub fn release(&mut self, frame: Frame) {
        self.free.insert(frame);
    }

    /// The size of all the pages.
    pub fn bytes(&self) -> usize {
        self.pages.len() * HUGE_PAGE
    }

    /// Unmaps as many pages as the free frames add up to, after moving their other frames down. `used` must yield
    /// every frame that has been taken.
    pub fn shrink<'a>(&mut self, used: impl Iterator<Item = &'a mut Frame>) {
        // One frame stays free, or a full cache might map and unmap a page for each segment that it evicts.
        let kept = self.pages.len() - self.free.len().saturating_sub(1) * self.size / HUGE_PAGE;
        if kept == self.pages.len() {
            return;
        }
        let end = Frame(kept * HUGE_PAGE);
        let leaving = Frames { pages: self.pages.split_off(kept), ..Frames::new(self.size) };
        self.free.retain(|&frame| frame < end);
        for frame in used.filter(|frame| **frame >= end) {
            let bytes = leaving.get(Frame(frame.0 - end.0));
            *frame = self.free.pop_first().expect("the remaining pages have room for every frame");
            self.get_mut(*frame).copy_from_slice(bytes);
        }
    }

    #[inline]
    pub fn get(&self, Frame(offset): Frame) -> &[u8] {
        &self.pages[offset / HUGE_PAGE][offset % HUGE_PAGE..][..self.size]
    }

    pub fn get_mut(&mut self, Frame(offset): Frame) -> &mut [u8] {
        &mut self.pages[offset / HUGE_PAGE][offset % HUGE_PAGE..][..self.size]
    }
}

/// Linux 6.7 and later align such a mapping. Earlier kernels merge neighbouring ones, and collapse their pages later.
fn map_page() -> Option<MmapMut> {
    let page = MmapMut::map_anon(HUGE_PAGE).ok()?;
    // A kernel without huge pages refuses, and small pages serve as well.
    #[cfg(target_os = "linux")]
    let _ = page.advise(memmap2::Advice::HugePage);
    Some(page)
}
