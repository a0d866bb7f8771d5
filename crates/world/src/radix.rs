//! A radix sort. A crowded set is sorted whenever it is filled, handed on or renumbered, and comparisons took
//! four times as long.

const DIGIT_BITS: u32 = 11;
const DIGITS: usize = 1 << DIGIT_BITS;
/// With fewer items than this, comparing them is cheaper than counting their digits.
const FEW: usize = DIGITS / 4;

/// Sorts `items` by a number. Those with equal numbers stay in their order.
pub fn sort<T: Copy>(items: &mut Vec<T>, number: impl Fn(&T) -> u64) {
    if items.len() < FEW || items.is_sorted_by_key(&number) {
        return items.sort_by_key(number);
    }
    let first = number(&items[0]);
    let mut differing = items.iter().fold(0, |bits, item| bits | (number(item) ^ first));
    let mut sorted = items.clone();
    while differing != 0 {
        let shift = differing.trailing_zeros();
        let digit = |item: &T| (number(item) >> shift) as usize % DIGITS;
        let mut places = [0_u32; DIGITS];
        items.iter().for_each(|item| places[digit(item)] += 1);
        places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for item in &*items {
            let place = &mut places[digit(item)];
            sorted[*place as usize] = *item;
            *place += 1;
        }
        std::mem::swap(items, &mut sorted);
        differing &= u64::MAX.unbounded_shl(shift + DIGIT_BITS);
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    proptest! {
        #[test]
        fn it_sorts_as_a_stable_sort_does(numbers in vec(any::<u64>(), 0..2000), bits: [u64; 3]) {
            let varying = bits[0] & bits[1] & bits[2];
            let mut items = Vec::from_iter(numbers.iter().map(|it| it | !varying).zip(0..));
            let mut expected = items.clone();
            expected.sort_unstable();
            super::sort(&mut items, |(number, _)| *number);
            assert_eq!(items, expected);
        }
    }
}
