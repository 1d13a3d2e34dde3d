//! The requests that a body makes, and the rules for making them.
//!
//! A *scope* is the body of one attempt, or one branch of `or_else` or `catch`. Each has a number,
//! which every request names. An attempt has one list of writes, and abandoning a branch cuts off
//! its end. So only the innermost open scope may act, and a scope may open a branch or succeed only
//! when it has no operation running. A body that breaks these rules cannot commit, even if it
//! swallows the error: that is how a forgotten `await` is kept from applying half a transaction.
//!
//! Each request below starts with the call and a scope. It is given with its further arguments, and then its
//! reply.
//!
//! - `new` kind, host or nil, arguments... → a handle. See `create` in `src/operations.rs`. A record map or
//!   ordered map ends with the names of its type's fields, or nil.
//! - `KIND.VERB` handle, arguments..., such as `bag.take`. See `apply` there.
//! - `name.VERB` name, handle or nil. See `name` there.
//! - `read_many` handles... → a list.
//! - `map.get_many` handle, keys → `[position, value]` for each key that is there. `map.insert_many` also takes a
//!   list of values, and replies with those that it replaces.
//! - `map.add` handle, key, field, amount, most → nil. `most` is the largest count that the field's type holds,
//!   or nil.
//! - `scan` handle, position or nil → `[items, [first, step, position]]`, or nil at the end. It needs a snapshot.
//!   An array's indexes start at `first`, and are `step` apart.
//! - `map.range` handle, options → a list of `[key, value]`. For `first`, `last` and `range_page`, see
//!   `src/ordered.rs`. The options are a map, with marks.
//! - `position` → a position in the feed. It needs a snapshot.
//! - `save_feed` feed, position → nil.
//! - `take_later` sources... → a result's number. `claim_later` has a time before its work queues.
//! - `var.add_later` handle, amount, path, min, max, least, most → a result's number. The last four are the
//!   ends of the guard and of the number's type, and each may be nil.
//! - `retry` → always an error.
//! - `admit` → nil. It checks that the scope may act, for an after-commit action that the client keeps.
//! - `refuse` message → always an error. It fails the attempt with `Misuse`, for an operation that the client
//!   will not make.
//! - `give_back` token → nil. It undoes the request with that token, if that took, removed or replaced a value.
//!   Send it when that value cannot be decoded. It fails the attempt if that has written since.
//! - `is_over` delay → a boolean.
//! - `branch` → the new scope.
//! - `leave` outcome, rule → whether the branch was undone. The rule is `if_retried` for `or_else`, `if_failed`
//!   for `catch`, or `never`.
//! - `end` outcome → the next attempt as for `begin`, or nil. Nil means that the body's value or error stands. So
//!   does `[0, 0, "done", results]`.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tessel::binding::{self, Branch};
use tessel::{AnyHandle, Attempt, Dynamic, HostId, Reason, Tx};

use super::{Reply, process, unknown};
use crate::feed::{self, Feeds};
use crate::{Arguments, Call, ErrorKind, Fault, later, operations};

const UNAWAITED: &str = "an operation was never awaited, so the transaction was not applied";
const OUTER_SCOPE: &str = "a `tx` was used while a branch of it was running; a branch must use \
    the `tx` that it is given, and nothing else may run beside it";
const ENDED_SCOPE: &str = "a `tx` was used after its body or branch ended";

pub struct Transaction {
    call: Call,
    feeds: Feeds,
    /// The attempt whose body is running.
    body: Option<Body>,
    /// The first rule that the latest attempt broke.
    misuse: Option<&'static str>,
    /// How many scopes have been numbered, in all attempts.
    scopes: u64,
}

struct Body {
    tx: Arc<Tx>,
    scope: u64,
    /// The open branches with their scopes, from the outermost in.
    branches: Vec<(u64, Branch)>,
    /// The branches that failed. Tasks that they started may still be running, which is not the
    /// program's mistake.
    failed: Vec<u64>,
    /// The failed branches whose tasks have had a request refused. Their writes are incomplete, so
    /// the attempt can commit only if they have been undone.
    incomplete: Vec<u64>,
    /// Each branch that was undone, with the branches inside it.
    undone: Vec<RangeInclusive<u64>>,
}

/// What a request asks of the job.
pub enum Step {
    /// Reply with this.
    Done(Dynamic),
    /// Reply when this operation finishes.
    Wait(BoxFuture<'static, Reply>),
    /// Drop the running operations, and reply with this.
    LeftBranch(Reply),
    /// Drop the running operations, and reply with the next attempt.
    EndedBody,
    /// Drop the whole transaction.
    Abandon,
}

impl Transaction {
    pub fn new(call: Call, feeds: Feeds) -> Self {
        Self { call, feeds, body: None, misuse: None, scopes: 0 }
    }

    /// `[scope, attempt, reason, nil]` for the next attempt, unless the last body's result stands.
    pub fn poll_attempt(&mut self, cx: &mut Context) -> Poll<Reply> {
        let Some(tx) = ready!(self.call.poll_attempt(cx))? else {
            return Poll::Ready(
                self.misuse.map(Fault::misuse).map_or_else(|| Ok(self.done()), Err),
            );
        };
        let reason = match tx.reason() {
            Reason::First => "first",
            Reason::Conflict => "conflict",
            Reason::Woken => "woken",
        };
        let scope = self.new_scope();
        let reply =
            Dynamic::Array(vec![scope.into(), tx.attempt().into(), reason.into(), Dynamic::Nil]);
        let body = Body {
            tx: Arc::new(tx),
            scope,
            branches: Vec::new(),
            failed: Vec::new(),
            incomplete: Vec::new(),
            undone: Vec::new(),
        };
        (self.body, self.misuse) = (Some(body), None);
        Poll::Ready(Ok(reply))
    }

    /// The call's last reply: nil, or else attempt zero and the results.
    fn done(&self) -> Dynamic {
        let results = self.call.results();
        if results.is_empty() {
            return Dynamic::Nil;
        }
        Dynamic::Array(vec![0.into(), 0.into(), "done".into(), process::lend(results)])
    }

    /// Whether it may have a claim at a host, which takes a moment to withdraw.
    pub fn may_stand(&self) -> bool {
        self.call.has_operations()
    }

    /// Whether the client has an attempt whose body has not ended.
    pub fn is_in_body(&self) -> bool {
        self.body.is_some()
    }

    /// Handles one request. `is_busy` says whether any operation of the attempt is running.
    pub fn step(
        &mut self,
        token: u64,
        verb: &str,
        mut args: Arguments,
        is_busy: bool,
    ) -> Result<Step, Fault> {
        let scope = args.number()?;
        match verb {
            "end" => return self.end(scope, &args.text()?, is_busy),
            "leave" => return self.leave(scope, &args.text()?, &args.text()?, is_busy),
            "refuse" => return Err(self.refuse(scope, args.text()?)),
            _ => {}
        }
        let tx = self.admit(scope)?;
        self.call.limit().admit(&tx)?;
        Ok(match verb {
            "branch" if is_busy => return Err(self.broke(OUTER_SCOPE)),
            "branch" => {
                let scope = self.new_scope();
                self.body()?.branches.push((scope, Branch::open(&tx)));
                Step::Done(scope.into())
            }
            "admit" => Step::Done(Dynamic::Nil),
            "drop_unknown_fields" => {
                tx.drop_unknown_fields();
                Step::Done(Dynamic::Nil)
            }
            "would_drop" => {
                binding::refuse_to_drop(&tx, args.text()?)?;
                Step::Done(Dynamic::Nil)
            }
            "give_back" => {
                Step::Done(binding::give_back(&tx, args.number()?).map(|()| Dynamic::Nil)?)
            }
            "retry" => Step::Done(tx.retry()?),
            "is_over" => Step::Done(process::delay(args.number()?).is_over(&tx).into()),
            "new" => {
                let (kind, host) = (args.text()?, args.optional(Arguments::number)?);
                let tx = tx.on(host.map_or(tx.home(), HostId));
                Step::Done(operations::create(&tx, &kind, args)?.to_dynamic())
            }
            "scan" => {
                let target = args.handle()?;
                wait(async move { crate::scan::scan(&tx, &target, args).await })
            }
            "position" => wait(async move { feed::position(&tx).await }),
            "save_feed" => {
                let feeds = self.feeds.clone();
                wait(async move { feeds.save_in(&tx, args).await })
            }
            "read_many" => {
                let cells = args.rest(Arguments::handle)?;
                wait(async move { operations::read_many(&tx, &cells).await })
            }
            "take_later" => wait(async move { later::take(&tx, "take_later", args).await }),
            "claim_later" => wait(async move { later::take(&tx, "claim_later", args).await }),
            _ => operation(tx, token, verb, args)?,
        })
    }

    fn end(&mut self, scope: u64, outcome: &str, is_busy: bool) -> Result<Step, Fault> {
        let body = self.body()?;
        if scope != body.scope {
            return Err(Fault::misuse(ENDED_SCOPE));
        }
        if outcome == "abandoned" {
            return Ok(Step::Abandon);
        }
        let is_undone = |branch| body.undone.iter().any(|undone| undone.contains(branch));
        let is_busy =
            is_busy || !body.branches.is_empty() || !body.incomplete.iter().all(is_undone);
        // A broken rule overrides a retry, or an operation that no one awaited could park the call. But
        // a body that has swallowed a retry may return while the operations beside that one are running.
        if let Some(rule) = self.misuse.or((outcome == "unawaited").then_some(UNAWAITED)) {
            _ = binding::refuse(&self.body()?.tx, rule.into());
        }
        let succeeded = self.judge(outcome, is_busy)?;
        self.body = None;
        self.call.end_body(succeeded && self.misuse.is_none());
        Ok(Step::EndedBody)
    }

    /// Ends a branch. Replies whether it was undone, in which case its alternative must run.
    fn leave(&mut self, scope: u64, outcome: &str, undo: &str, busy: bool) -> Result<Step, Fault> {
        let branches = &self.body()?.branches;
        let depth = branches.iter().position(|&(open, _)| open == scope);
        let depth = depth.ok_or_else(|| Fault::misuse(ENDED_SCOPE))?;
        let is_busy = busy || depth + 1 < branches.len();
        let succeeded = self.judge(outcome, is_busy)?;
        let body = self.body()?;
        if !succeeded {
            body.failed.extend(body.branches[depth..].iter().map(|&(open, _)| open));
        }
        let (_, branch) = body.branches.drain(depth..).next().expect("it was found at this depth");
        let is_undone = match undo {
            _ if !succeeded && outcome != "failed" => Err(Fault::misuse(UNAWAITED)),
            "if_retried" => Ok(branch.abandon_if_retried()),
            "if_failed" => Ok(!succeeded && branch.abandon_failed()),
            "never" => Ok(false),
            _ => Err(self.broke("a branch ended with an unknown rule for undoing it")),
        };
        if is_undone == Ok(true) {
            let scopes = scope..=self.scopes;
            self.body()?.undone.push(scopes);
        }
        Ok(Step::LeftBranch(is_undone.map(Dynamic::from)))
    }

    /// Fails the attempt that `scope` is part of, because the client has refused an operation.
    fn refuse(&mut self, scope: u64, why: String) -> Fault {
        match &self.body {
            Some(body) if scope >= body.scope => binding::refuse(&body.tx, why).into(),
            _ => Fault::misuse(ENDED_SCOPE),
        }
    }

    /// Whether a scope that ended with this outcome succeeded.
    fn judge(&mut self, outcome: &str, is_busy: bool) -> Result<bool, Fault> {
        match outcome {
            "returned" if !is_busy => return Ok(true),
            "returned" | "unawaited" => _ = self.broke(UNAWAITED),
            "failed" => {}
            _ => return Err(Fault::misuse(format!("there is no outcome `{outcome}`"))),
        }
        Ok(false)
    }

    /// The attempt, if `scope` may act on it now.
    fn admit(&mut self, scope: u64) -> Result<Arc<Tx>, Fault> {
        let body = self.body()?;
        let innermost = body.branches.last().map_or(body.scope, |&(scope, _)| scope);
        if scope == innermost {
            Ok(body.tx.clone())
        } else if scope < body.scope {
            Err(Fault::misuse(ENDED_SCOPE))
        } else if body.failed.contains(&scope) {
            body.incomplete.push(scope);
            Err(Fault::misuse(ENDED_SCOPE))
        } else if scope == body.scope || body.branches.iter().any(|&(open, _)| open == scope) {
            Err(self.broke(OUTER_SCOPE))
        } else {
            Err(self.broke(ENDED_SCOPE))
        }
    }

    /// Notes that the attempt broke a rule, and so cannot commit.
    fn broke(&mut self, rule: &'static str) -> Fault {
        self.misuse.get_or_insert(rule);
        Fault::misuse(rule)
    }

    fn body(&mut self) -> Result<&mut Body, Fault> {
        self.body.as_mut().ok_or_else(|| Fault::misuse(ENDED_SCOPE))
    }

    fn new_scope(&mut self) -> u64 {
        self.scopes += 1;
        self.scopes
    }
}

/// Whether a request with this verb may have to wait. Any other is always answered at once.
pub fn may_wait(verb: &str) -> bool {
    !(["admit", "branch", "leave", "refuse", "retry", "is_over", "new"].contains(&verb)
        || ["drop_unknown_fields", "would_drop", "give_back"].contains(&verb)
        || operations::NEVER_WAIT.contains(&verb))
}

/// An operation on a name or a variable, such as `name.lookup` or `bag.take`.
fn operation(tx: Arc<Tx>, token: u64, request: &str, mut args: Arguments) -> Result<Step, Fault> {
    let (kind, verb) = request.split_once('.').ok_or_else(|| unknown(request))?;
    if kind == "name" {
        let verb = verb.to_owned();
        let (name, target) = (args.text()?, args.optional(Arguments::handle)?);
        return Ok(wait(async move { operations::name(&tx, &verb, &name, target).await }));
    }
    let target: AnyHandle = args.handle()?;
    if operations::prefix(target.kind()) != kind {
        let message = format!("{} is not a handle of the kind `{kind}`", target.id());
        return Err(Fault::new(ErrorKind::WrongType, message));
    }
    if operations::NEVER_WAIT.contains(&request) {
        let result = operations::apply(&tx, &target, verb, args).now_or_never();
        return Ok(Step::Done(result.expect("this operation sends no message")?));
    }
    let verb = verb.to_owned();
    Ok(wait(async move { operations::apply_under(&tx, token, &target, &verb, args).await }))
}

fn wait(operation: impl Future<Output = Attempt<Dynamic>> + Send + 'static) -> Step {
    Step::Wait(operation.map(|result| Ok(result?)).boxed())
}
