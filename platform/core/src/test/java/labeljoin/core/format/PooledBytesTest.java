package labeljoin.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PooledBytesTest {
  private record Owner(PooledBytes bytes, byte value) {}

  @Test
  void anArrayHasOneOwnerEvenIfItIsReleasedTwice() {
    SplittableRandom random = new SplittableRandom(1);
    List<Owner> owners = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      if (owners.size() < 60) {
        PooledBytes bytes = PooledBytes.allocate(random.nextInt(1 << random.nextInt(10, 21)));
        Arrays.fill(bytes.getArray(), 0, bytes.getLength(), (byte) step);
        owners.add(new Owner(bytes, (byte) step));
      } else {
        Owner owner = owners.remove(random.nextInt(owners.size()));
        byte[] expected = new byte[owner.bytes.getLength()];
        Arrays.fill(expected, owner.value);
        assertThat(Arrays.mismatch(owner.bytes.toByteArray(), expected)).isEqualTo(-1);
        owner.bytes.release();
        owner.bytes.release();
      }
    }
  }

  @Test
  void refusesAUseAfterTheRelease() {
    PooledBytes bytes = PooledBytes.allocate(100_000);
    bytes.release();
    assertThatThrownBy(bytes::getArray).hasMessageContaining("released");
  }
}
