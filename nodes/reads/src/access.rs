//! Asks the ledger's state about reads that the index does not know.

use futures::future::try_join_all;
use veilpay_chain::{Answered, AskedAt, RpcError, Tables, Tag};
use veilpay_protocol::abi::Executor::Access;

use crate::Question;

/// Of the tables that were last looked up.
pub const KEPT_TABLES_BYTES: usize = 64 << 20;

/// One answer for each question. Which app gave a grant is asked at `apps_at`.
///
/// A table's rule counts for a direct read. The ledger takes only a request that shows its rows.
pub async fn access(
    tables: &Tables,
    questions: &[Question],
    at: AskedAt<'_>,
    apps_at: Tag,
) -> Result<Answered<Access>, RpcError> {
    let reads = |is_direct| {
        let those = questions.iter().filter(|it| it.request.is_none() == is_direct);
        Vec::from_iter(those.map(|it| it.read.clone()))
    };
    let (direct, on_ledger) =
        futures::try_join!(tables.may_read(reads(true), at), tables.may_request(reads(false), at))?;
    let block = direct.block.max(on_ledger.block);
    let mut answers = [direct.answers.into_iter(), on_ledger.answers.into_iter()];
    let answer = async |(mut access, Question { read, app, .. }): (Access, &Question)| {
        if let Some(app) = app.filter(|_| access.isPermanent) {
            access.isPermanent = tables.is_granted_by(app, read, apps_at).await?;
        }
        Ok::<_, RpcError>(access)
    };
    let mut each = Vec::with_capacity(questions.len());
    for question in questions {
        let access = answers[usize::from(question.request.is_some())].next();
        each.push(answer((access.ok_or(RpcError::Missing)?, question)));
    }
    Ok(Answered { block, answers: try_join_all(each).await? })
}
