//! Lets the steps that are serial use several cores.

use std::sync::{Mutex, PoisonError, mpsc::sync_channel};

/// Does the tasks on up to so many threads, of which this is one. The results are in the tasks' order.
pub(crate) fn on_threads<T: Send, R: Send>(
    threads: usize,
    tasks: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let tasks = Mutex::new(tasks.enumerate());
    let next = || tasks.lock().unwrap_or_else(PoisonError::into_inner).next();
    let run = || Vec::from_iter(std::iter::from_fn(next).map(|(index, task)| (index, work(task))));
    let mut results = std::thread::scope(|scope| {
        // A thread that the host refuses costs only time.
        let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, run).ok();
        let (helpers, mut results) = (Vec::from_iter((1..threads).filter_map(spawn)), run());
        for helper in helpers {
            results.extend(helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    });
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Gives `take` each task and its result, in order and on this thread. The other threads each work a little ahead.
pub(crate) fn in_order<T: Sync, R: Send, E>(
    threads: usize,
    tasks: &[T],
    work: impl Fn(&T) -> R + Sync,
    mut take: impl FnMut(&T, R) -> Result<(), E>,
) -> Result<(), E> {
    let (helpers, work) = (threads.min(tasks.len()).saturating_sub(1), &work);
    std::thread::scope(|scope| {
        let spawn = |first: usize| {
            let (sender, receiver) = sync_channel(1);
            let mut own = tasks[first..].iter().step_by(helpers);
            let run = move || own.all(|task| sender.send(work(task)).is_ok());
            std::thread::Builder::new().spawn_scoped(scope, run).ok().map(|_| receiver)
        };
        let receivers = Vec::from_iter((0..helpers).map(spawn));
        tasks.iter().enumerate().try_for_each(|(index, task)| {
            let receiver = receivers.get(index % helpers.max(1)).and_then(Option::as_ref);
            take(task, receiver.and_then(|it| it.recv().ok()).unwrap_or_else(|| work(task)))
        })
    })
}
