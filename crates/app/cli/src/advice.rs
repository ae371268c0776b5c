//! What an answer does not say, and what to ask next.

use contrail_api::not_followed;
use contrail_query::Policy;
use contrail_views::Obstacle;

/// For every option that names a policy.
pub(crate) const POLICY_HELP: &str = "What counts as influence: copy (moves), data (also arithmetic), \
    table (also look-ups in constant tables), or index (also addresses, which often blames nearly \
    every input)";

/// For a question that no policy could answer.
pub(crate) fn about(obstacle: Obstacle) -> String {
    match obstacle {
        Obstacle::Unselected(side) => {
            format!("No {side} fits the channels and times of the question.")
        }
        Obstacle::Backward => "None of the selected inputs came before what was asked about, and \
                               nothing flows backward in time."
            .into(),
    }
}

/// For an answer whose own format has no place for its policy.
pub(crate) fn policy_line(policy: Policy) -> String {
    format!("The policy is {policy}. {}", not_followed(policy))
}

/// After an empty answer. `next` is the question that looks at branches.
pub(crate) fn after_nothing(policy: Policy, next: &str) -> String {
    let wider = match policy {
        Policy::Copy | Policy::Data => "Ask again with --policy table, which follows more.\n",
        Policy::Table | Policy::Index => "",
    };
    format!("{} So this clears no input.\n{wider}{next}", not_followed(policy)).trim_end().into()
}

/// After an answer that holds nearly every event of one side.
pub(crate) fn after_nearly_all(policy: Policy, noun: &str) -> String {
    let cause = match policy {
        Policy::Index => {
            "Under index, whatever moved a pointer counts, even by allocating. Try --policy table."
        }
        _ => "A running total or a hash does that. Try fewer bytes, or --group word.",
    };
    format!("That is nearly every {noun} that could have taken part, so it says little.\n{cause}")
}
