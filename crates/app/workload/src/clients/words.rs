//! Made-up people, firms and places.

use super::outbox::Piece;
use crate::dice::Dice;

/// Plain arrays would be formatted with a line for each word.
macro_rules! words {
    ($($name:ident = [$($word:literal)*];)*) => {
        $(pub(super) const $name: &[&str] = &[$($word),*];)*
    };
}

words! {
    GIVEN_NAMES = ["Amara" "Ben" "Chen" "Dilys" "Emeka" "Farah" "Gwen" "Hugo" "Ines" "Jonas" "Kavya"
        "Liam" "Marta" "Nadia" "Omar" "Priya" "Rosa" "Sven" "Tomasz" "Yusuf"];
    SURNAMES = ["Abbott" "Baptiste" "Castillo" "Dhillon" "Eriksen" "Fletcher" "Garvey" "Haddad"
        "Iqbal" "Jansen" "Kowalski" "Lindqvist" "Mbeki" "Novak" "Okafor" "Pereira" "Quinn"
        "Rahman" "Sato" "Thackeray" "Underwood" "Varga" "Whitlock" "Yilmaz"];
    PLACE_STARTS = ["Alder" "Ash" "Black" "Brad" "Cold" "Elm" "Fair" "Fern" "Hazel" "Holm" "Kings"
        "Lang" "Marl" "Nether" "Oak" "Red" "Stan" "Thorn" "Wester" "Wil"];
    PLACE_ENDS = ["bourne" "bridge" "bury" "by" "combe" "field" "ford" "ham" "ley" "mouth" "stead"
        "ton" "wick" "worth"];
    STREETS = ["Avenue" "Close" "Crescent" "Gardens" "Lane" "Road" "Street" "Terrace"];
    TRADES = ["Books" "Ceramics" "Cycles" "Electrical" "Florists" "Hardware" "Optics" "Textiles"];
    POSTAL_AREAS = ["AB" "BD" "CF" "DE" "EX" "GL" "HU" "KT" "LS" "NR" "OX" "PL" "SY" "TR" "YO"];
    POSTAL_UNITS = ["AD" "BQ" "DN" "EW" "HJ" "LP" "NX" "QS" "RT" "UZ"];
}

pub(super) fn person(dice: &mut Dice) -> impl Piece + use<> {
    (dice.pick(GIVEN_NAMES), " ", dice.pick(SURNAMES))
}

pub(super) fn firm(dice: &mut Dice) -> impl Piece + use<> {
    (dice.pick(SURNAMES), " ", (dice.pick(TRADES), " Ltd"))
}

pub(super) fn place(dice: &mut Dice) -> impl Piece + use<> {
    (dice.pick(PLACE_STARTS), dice.pick(PLACE_ENDS))
}

pub(super) fn postcode(dice: &mut Dice) -> impl Piece + use<> {
    let district = (dice.pick(POSTAL_AREAS), dice.between(1, 40));
    (district, " ", (dice.between(1, 9), dice.pick(POSTAL_UNITS)))
}

pub(super) fn address(dice: &mut Dice) -> impl Piece + use<> {
    let street = (dice.between(1, 240), " ", (place(dice), " ", dice.pick(STREETS)));
    (person(dice), ", ", (street, ", ", postcode(dice)))
}
